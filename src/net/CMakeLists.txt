pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
tidelock_library(net tidelock_wire absl::cleanup absl::function_ref absl::strings PkgConfig::xxhash
                 Threads::Threads)
