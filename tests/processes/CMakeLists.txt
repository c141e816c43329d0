find_package(nlohmann_json REQUIRED)
tidelock_test(processes CLUSTERS tidelock_api tidelock_server nlohmann_json::nlohmann_json)
target_compile_definitions(processes_test PRIVATE EVERY_FAULT="${CMAKE_CURRENT_SOURCE_DIR}/every-fault.toml")

add_library(leaping_date MODULE leaping_date.cc)
target_compile_options(leaping_date PRIVATE -fno-sanitize=all)
target_link_options(leaping_date PRIVATE -fno-sanitize=all)
add_dependencies(processes_test leaping_date)
target_compile_definitions(processes_test PRIVATE LEAPING_DATE="$<TARGET_FILE:leaping_date>")
