find_package(nlohmann_json REQUIRED)
tidelock_test(commands tidelock_server nlohmann_json::nlohmann_json)
add_dependencies(commands_test tidelock)
target_compile_definitions(commands_test PRIVATE TIDELOCK_PROGRAM="$<TARGET_FILE:tidelock>")
