tidelock_library(support tidelock_storage)
target_include_directories(tidelock_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
