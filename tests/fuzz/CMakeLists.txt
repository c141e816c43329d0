if(NOT TIDELOCK_FUZZ)
  return()
endif()

# Makes NAME_fuzzer.cc a program, and a test that runs it briefly from a fixed seed.
# Addresses guide libFuzzer too, so two runs still differ: run ./campaign after a change.
add_custom_target(fuzzers)
function(tidelock_fuzzer name brief_runs)
  cmake_parse_arguments(PARSE_ARGV 2 with "" "" FLAGS)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE -fsanitize=fuzzer ${with_UNPARSED_ARGUMENTS})
  add_dependencies(fuzzers ${name}_fuzzer)
  add_test(NAME fuzz.${name} COMMAND ${name}_fuzzer -seed=1 -len_control=0 -runs=${brief_runs}
                                     -verbosity=0 -print_funcs=0 ${with_FLAGS})
  # Clang's own symbolizer is in another package.
  set_tests_properties(fuzz.${name} PROPERTIES ENVIRONMENT
                       "ASAN_SYMBOLIZER_PATH=/usr/bin/addr2line;UBSAN_OPTIONS=print_stacktrace=1")
endfunction()

tidelock_fuzzer(messages 200000 tidelock_admin)
tidelock_fuzzer(frontend 20000 tidelock_frontend)
tidelock_fuzzer(datagrams 100000 tidelock_seal)
tidelock_fuzzer(key_file 50000 tidelock_seal)
tidelock_fuzzer(configuration 10000 tidelock_config -Wl,--wrap=getaddrinfo)
tidelock_fuzzer(disk 5000 tidelock_support -Wl,--wrap=XXH3_64bits_withSeed)
tidelock_fuzzer(snapshot 2000 tidelock_leases)
tidelock_fuzzer(operations 2000 tidelock_leases)
tidelock_fuzzer(streams 2000 tidelock_frontend tidelock_client)

# The servers' threads allocate between two inputs, so this one looks for leaks only at its exit.
tidelock_fuzzer(http 1000 tidelock_gateway tidelock_monitor FLAGS -detect_leaks=0)
add_dependencies(http_fuzzer tidelock)
target_compile_definitions(http_fuzzer PRIVATE TIDELOCK_PROGRAM="$<TARGET_FILE:tidelock>")
