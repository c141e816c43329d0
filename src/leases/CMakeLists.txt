pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
tidelock_library(leases tidelock_nopaxos absl::btree absl::flat_hash_map absl::function_ref
                 absl::inlined_vector PkgConfig::sodium)
