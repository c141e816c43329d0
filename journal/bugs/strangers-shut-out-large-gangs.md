# Stalled requests with no key shut out large gangs

**Found by:** independent tests of the gateway and of access.

**How it showed.** 32 connections for each thread sent only the first line of an `acquire-gang`, and every large gang got 503 (G7). A third test saw a body of 1 MB with many fields or arrays hold up its thread for 0.3 to 0.8 s.

**Cause.** Room for a large body was taken at the request line, before any key, and the whole body was parsed before any check.

**Fix.** The server asks its handler once a body proves large. The gateway reads on only after a frontend has accepted the key, and keys share the room as they do connections. Parsing stops at 64 fields, or at twice the names that a gang may have.

**Test.** `test_stalled_uploads…` and `test_a_large_body_is_not_read…` in `upkeep_test.py`; `test_a_large_body_is_parsed_no_further…` in `refusals_test.py`.

**Cost.** A key's first request to a thread costs one more read if it is large. One key can upload 28 large bodies at a time to a thread, not 32.
