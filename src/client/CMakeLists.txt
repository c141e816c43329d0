tidelock_library(client tidelock_leases tidelock_seal absl::btree absl::inlined_vector)
