find_package(nlohmann_json REQUIRED)
tidelock_test(processes CLUSTERS tidelock_api tidelock_server nlohmann_json::nlohmann_json)
target_compile_definitions(processes_test PRIVATE EVERY_FAULT="${CMAKE_CURRENT_SOURCE_DIR}/every-fault.toml")
