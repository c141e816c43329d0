tidelock_library(sim tidelock_client tidelock_frontend tidelock_support absl::flat_hash_map absl::node_hash_map
                 Threads::Threads)

find_package(CLI11 REQUIRED)
add_executable(tidelock-sim main.cc)
target_link_libraries(tidelock-sim PRIVATE tidelock_sim CLI11::CLI11)

add_executable(tidelock-fleet fleet/main.cc)
target_link_libraries(tidelock-fleet PRIVATE tidelock_sim CLI11::CLI11)

tidelock_test(sim tidelock_sim)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/sweep.cmake)
