find_package(OpenSSL REQUIRED GLOBAL)
tidelock_library(seal tidelock_nopaxos absl::cleanup absl::strings OpenSSL::Crypto Threads::Threads)
