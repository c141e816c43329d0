find_package(nlohmann_json REQUIRED)
tidelock_test(commands CLUSTERS tidelock_bench_cli tidelock_admin tidelock_trail nlohmann_json::nlohmann_json)
add_test(NAME commands.references COMMAND ${PROJECT_SOURCE_DIR}/tools/references --check $<TARGET_FILE:tidelock>)
