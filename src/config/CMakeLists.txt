find_package(tomlplusplus REQUIRED)
# Of leases and storage it uses only the headers that hold their settings, so clients need no disk.
tidelock_library(config tidelock_net tidelock_nopaxos absl::time)
target_link_libraries(tidelock_config PRIVATE tomlplusplus::tomlplusplus)
