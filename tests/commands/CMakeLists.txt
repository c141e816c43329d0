find_package(nlohmann_json REQUIRED)
tidelock_test(commands CLUSTERS tidelock_cli tidelock_server nlohmann_json::nlohmann_json)
