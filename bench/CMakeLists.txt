find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

# Each folder may use those before it: plan, history, check, load, report, run, merge.
file(GLOB sources CONFIGURE_DEPENDS plan/*.cc history/*.cc check/*.cc load/*.cc report/*.cc run/*.cc
     merge/*.cc)
add_library(tidelock_bench STATIC ${sources})
target_include_directories(tidelock_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(tidelock_bench
  PUBLIC tidelock_client tidelock_server absl::flat_hash_map
  PRIVATE tidelock_api absl::strings nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
