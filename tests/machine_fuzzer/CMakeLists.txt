find_package(CLI11 REQUIRED)

add_executable(machine_fuzzer beliefs.cc fleet.cc fleet_gangs.cc fleet_reads.cc fleet_records.cc
                              invariants.cc main.cc mix.cc twin.cc)
target_include_directories(machine_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(machine_fuzzer PRIVATE tidelock_leases CLI11::CLI11)

add_executable(machine_replay replay.cc)
target_link_libraries(machine_replay PRIVATE tidelock_leases)

foreach(first RANGE 0 42 6)
  add_test(NAME machine_fuzzer.seeds_from_${first} COMMAND machine_fuzzer ${first} 6 --slots 1500)
  set_tests_properties(machine_fuzzer.seeds_from_${first} PROPERTIES LABELS leases)
endforeach()
