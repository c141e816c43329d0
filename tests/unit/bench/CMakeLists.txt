tidelock_test(bench tidelock_bench)
target_compile_definitions(bench_test PRIVATE WORKLOADS="${PROJECT_SOURCE_DIR}/bench/workloads")
