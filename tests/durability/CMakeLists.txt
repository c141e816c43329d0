tidelock_library(durability tidelock_base)
target_include_directories(tidelock_durability PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_options(tidelock_durability INTERFACE
                    LINKER:--wrap=pwrite,--wrap=fsync,--wrap=fdatasync,--wrap=io_uring_submit)
tidelock_test(durability tidelock_durability tidelock_admin tidelock_trail tidelock_support)
