pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
tidelock_library(nopaxos tidelock_wire absl::btree absl::flat_hash_set absl::function_ref absl::inlined_vector PkgConfig::xxhash)
