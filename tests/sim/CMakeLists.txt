tidelock_library(sim tidelock_client tidelock_frontend tidelock_sequencer tidelock_support
                 absl::flat_hash_map absl::node_hash_map Threads::Threads)

find_package(CLI11 REQUIRED)
add_executable(tidelock-sim main.cc)
target_link_libraries(tidelock-sim PRIVATE tidelock_sim CLI11::CLI11)

add_executable(tidelock-fleet fleet/main.cc)
target_link_libraries(tidelock-fleet PRIVATE tidelock_sim CLI11::CLI11)

tidelock_test(sim tidelock_sim tidelock_bench_turns)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/sweep.cmake)

# These import names that would be ambiguous in the other files of a unity build.
set_source_files_properties(annals.cc fleet/fleet.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
