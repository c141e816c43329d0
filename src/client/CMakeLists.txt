tidelock_library(client tidelock_leases absl::btree absl::inlined_vector)
