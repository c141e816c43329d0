find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

# The simulator's shared sockets use it too.
add_library(tidelock_bench_turns STATIC turns/admission.cc)
target_include_directories(tidelock_bench_turns PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(tidelock_bench_turns PUBLIC tidelock_client)

# Each folder may use those before it: plan, history, check, load, report, run, merge.
file(GLOB sources CONFIGURE_DEPENDS plan/*.cc history/*.cc check/*.cc load/*.cc report/*.cc run/*.cc
     merge/*.cc)
add_library(tidelock_bench STATIC ${sources})
target_include_directories(tidelock_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(tidelock_bench
  PUBLIC tidelock_client tidelock_admin absl::flat_hash_map
  PRIVATE tidelock_api tidelock_bench_turns absl::strings nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
# It replaces operator new, which the sanitizers do too.
set_source_files_properties(load/small_blocks.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(TIDELOCK_SANITIZE OR TIDELOCK_SANITIZE_THREADS)
  set_source_files_properties(load/small_blocks.cc PROPERTIES COMPILE_DEFINITIONS TIDELOCK_SANITIZED)
endif()

add_library(tidelock_bench_cli STATIC cli/commands.cc)
target_link_libraries(tidelock_bench_cli PUBLIC tidelock_bench tidelock_cli)

add_executable(tidelock-bench cli/main.cc)
target_link_libraries(tidelock-bench PRIVATE tidelock_bench_cli)
