tidelock_test(jobs CLUSTERS tidelock_api tidelock_admin)
add_dependencies(jobs_test tidelock_archive tidelock_c gang job_queue fenced_store runner)
target_compile_definitions(jobs_test PRIVATE
  CMAKE="${CMAKE_COMMAND}" CXX="${CMAKE_CXX_COMPILER}"
  BUILD="${PROJECT_BINARY_DIR}" EXAMPLES="${PROJECT_SOURCE_DIR}/examples"
  CXX_FLAGS="$<$<BOOL:${TIDELOCK_SANITIZE}>:-fsanitize=address$<COMMA>undefined>")
