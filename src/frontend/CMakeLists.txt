tidelock_library(frontend tidelock_leases absl::flat_hash_map absl::int128 absl::node_hash_map)
