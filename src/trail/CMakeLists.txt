find_package(nlohmann_json REQUIRED)
tidelock_library(trail tidelock_api nlohmann_json::nlohmann_json absl::strings absl::time)
