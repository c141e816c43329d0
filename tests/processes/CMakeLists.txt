find_package(nlohmann_json REQUIRED)
tidelock_test(processes CLUSTERS tidelock_cli tidelock_monitor nlohmann_json::nlohmann_json)
target_compile_definitions(processes_test PRIVATE EVERY_FAULT="${CMAKE_CURRENT_SOURCE_DIR}/every-fault.toml")

# These tests have a failure timeout of 1 s, so that they can forbid failovers. They run a second time at the
# shipped timeout, where a busy machine causes some. See journal/bugs/tests-left-the-shipped-timeout.md.
function(again_at_the_shipped_timeout tests)
  list(JOIN tests ":" filter)
  gtest_discover_tests(processes_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_FILTER ${filter}
                       TEST_SUFFIX .shipped
                       PROPERTIES LABELS processes PROCESSORS 2 ENVIRONMENT SHIPPED_TIMEOUT=1 ${ARGN})
endfunction()
if(NOT TIDELOCK_SANITIZE AND NOT TIDELOCK_SANITIZE_THREADS)
  set(pass_through_failovers
      Access.* AccessThroughAStandby.* Commands.FailoverMovesTheSession
      Lifecycle.ARollingRestart* Lifecycle.AReplicaMoves* Lifecycle.ARestoredClusterWaits*
      Proxies.TheFirstOneTakes* Proxies.AnAddedOneTakes* Proxies.OneThatIsDrained* Proxies.ThirtyTwo*
      Proxies.APrincipalsRate* Proxies.ARotationWaits* Proxies.TheOldKeyIsNotRetired*
      Proxies.OneWithAnotherConfiguration* Proxies.TheyNeedNotKnow*)
  again_at_the_shipped_timeout("${pass_through_failovers}")
  # A failover undoes their set-up: it moves the role that they act on, or changes the counts and tokens that they read.
  set(need_lasting_roles Attacks.* Health.AStandbyWithoutALink* Health.WithoutProxiesClients*
                         Lifecycle.LeadershipIsHandedOver* Disks.DamageToALogThatHasLeftMemory*)
  again_at_the_shipped_timeout("${need_lasting_roles}" SKIP_REGULAR_EXPRESSION "unplanned: ")
endif()
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/longest.cmake)

foreach(preload failing_reads fake_dns full_disk hanging_reads leaping_date slewed_clock
                stopped_writes)
  add_library(${preload} MODULE ${preload}.cc)
  target_compile_options(${preload} PRIVATE -fno-sanitize=all)
  target_link_options(${preload} PRIVATE -fno-sanitize=all)
  add_dependencies(processes_test ${preload})
  string(TOUPPER ${preload} macro)
  target_compile_definitions(processes_test PRIVATE ${macro}="$<TARGET_FILE:${preload}>")
endforeach()
