add_library(tomorrow MODULE tomorrow.cc)
target_compile_options(tomorrow PRIVATE -fno-sanitize=all)
target_link_options(tomorrow PRIVATE -fno-sanitize=all)
set(environment TIDELOCK_PROGRAM=$<TARGET_FILE:tidelock> PYTHONPATH=../operators
                TOMORROW=$<TARGET_FILE:tomorrow>)

# Debian's own Python, which is the one that has its python3-jsonschema.
foreach(subject api cancel connections crowd departures keep_alive lifecycle records refusals retries
                sharing upkeep waits watch)
  add_test(NAME gateway.${subject} COMMAND ${apart} /usr/bin/python3 -B -m unittest ${subject}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(gateway.${subject} PROPERTIES LABELS gateway
                       PROCESSORS ${cores_for_a_cluster} ENVIRONMENT "${environment}")
endforeach()
