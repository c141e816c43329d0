pkg_check_modules(net_uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
tidelock_library(net PkgConfig::net_uring tidelock_wire absl::function_ref absl::strings Threads::Threads)
