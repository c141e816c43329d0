tidelock_test(golden tidelock_admin tidelock_support absl::strings)
target_compile_definitions(golden_test PRIVATE GOLDEN_FILES="${CMAKE_CURRENT_SOURCE_DIR}/0.2.0")
add_subdirectory(version_2)

foreach(release 0.2.0 0.3.0)
  add_test(NAME golden.stored_cluster.${release}
           COMMAND ${apart} /usr/bin/python3 -B stored_cluster.py ${release}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(golden.stored_cluster.${release} PROPERTIES LABELS golden
                       PROCESSORS ${cores_for_a_cluster}
                       ENVIRONMENT TIDELOCK_PROGRAM=$<TARGET_FILE:tidelock>)
endforeach()
