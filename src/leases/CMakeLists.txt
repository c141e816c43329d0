tidelock_library(leases tidelock_nopaxos absl::btree absl::flat_hash_map absl::function_ref
                 absl::inlined_vector)
