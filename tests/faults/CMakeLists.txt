set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases.txt)
file(STRINGS cases.txt cases REGEX "^[^#]")
foreach(case ${cases})
  separate_arguments(words UNIX_COMMAND ${case})
  list(SUBLIST words 1 -1 name)
  list(JOIN name . name)
  string(REPLACE ".py" "" name faults.${name})
  add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/judge ${words}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS faults PROCESSORS 4 SKIP_RETURN_CODE 77
                       ENVIRONMENT TIDELOCK_PROGRAM=$<TARGET_FILE:tidelock>)
endforeach()
