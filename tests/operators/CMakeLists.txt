# Debian's own Python, which is the one that has its python3-selenium.
foreach(subject access audit elections exit_codes files full_front hardening holders json manifests manual mistakes mounts page
                prometheus proxies ranges run_signals searches status stuck_cluster trail_gaps visitors)
  add_test(NAME operators.${subject} COMMAND ${apart} /usr/bin/python3 -B -m unittest ${subject}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(operators.${subject} PROPERTIES LABELS operators
                       PROCESSORS ${cores_for_a_cluster}
                       ENVIRONMENT TIDELOCK_PROGRAM=$<TARGET_FILE:tidelock>)
endforeach()
# These need Chromium and Prometheus, which `make test` does not install.
set_tests_properties(operators.page operators.prometheus PROPERTIES LABELS "operators;dashboards")
# Not under a sanitizer: most load our libraries, and `room` would measure the sanitizer's memory.
if(TARGET tidelock_python)
  foreach(subject released_programs room scheduling snippets.Python snippets.C snippets.Cpp)
    string(REGEX REPLACE "^[a-z_]+" "\\0_test" tests ${subject})
    add_test(NAME operators.${subject} COMMAND ${apart} /usr/bin/python3 -B -m unittest ${tests}
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(operators.${subject} PROPERTIES LABELS operators
                         PROCESSORS ${cores_for_a_cluster}
                         ENVIRONMENT TIDELOCK_PROGRAM=$<TARGET_FILE:tidelock>)
  endforeach()
endif()
