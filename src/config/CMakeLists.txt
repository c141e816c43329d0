find_package(tomlplusplus REQUIRED)
tidelock_library(config tidelock_net tidelock_nopaxos absl::time)
target_link_libraries(tidelock_config PRIVATE tomlplusplus::tomlplusplus)
