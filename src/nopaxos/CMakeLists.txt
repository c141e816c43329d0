pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
tidelock_library(nopaxos tidelock_wire absl::inlined_vector PkgConfig::xxhash)
