# One fetcher for bulk transfers
