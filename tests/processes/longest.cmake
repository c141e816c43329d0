# Read by ctest.
# Its 40 servers need the machine to themselves, above all under a sanitizer.
set_tests_properties(Proxies.ThirtyTwoServeAtOnce Proxies.ThirtyTwoServeAtOnce.shipped
                     PROPERTIES RUN_SERIAL TRUE)
# It writes 8 GB, for which the other tests' servers would wait.
set_tests_properties(FullWals.AllReplicasRestartOverTheDefaultBoundAndServeAgain
                     PROPERTIES RUN_SERIAL TRUE)
