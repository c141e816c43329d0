# Four files of the folder above serve both cluster versions. Their tests need other names in ctest,
# which tidelock_test() cannot give them.
file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(golden_2_test ../disk_test.cc ../keys_test.cc ../mixed_logs_test.cc
                             ../paced_logs_test.cc ${sources})
target_link_libraries(golden_2_test PRIVATE GTest::gtest_main tidelock_admin tidelock_support
                                            absl::strings)
target_compile_definitions(golden_2_test PRIVATE GOLDEN_VERSION_2
                           GOLDEN_FILES="${PROJECT_SOURCE_DIR}/tests/golden/0.3.0")
gtest_discover_tests(golden_2_test TEST_PREFIX version_2. DISCOVERY_MODE PRE_TEST
                     DISCOVERY_TIMEOUT 60 PROPERTIES LABELS golden_2)
