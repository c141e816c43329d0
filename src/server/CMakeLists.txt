find_package(spdlog REQUIRED GLOBAL)
tidelock_library(server tidelock_config tidelock_leases tidelock_seal tidelock_storage
                 absl::cleanup absl::function_ref spdlog::spdlog)
