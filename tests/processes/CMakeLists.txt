find_package(nlohmann_json REQUIRED)
tidelock_test(processes tidelock_api tidelock_server nlohmann_json::nlohmann_json)
add_dependencies(processes_test tidelock)
target_compile_definitions(processes_test PRIVATE TIDELOCK_PROGRAM="$<TARGET_FILE:tidelock>")
