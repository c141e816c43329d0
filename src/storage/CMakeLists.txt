pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
tidelock_library(storage tidelock_nopaxos tidelock_net PkgConfig::uring Threads::Threads)
