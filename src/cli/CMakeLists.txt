find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
tidelock_library(cli CLI11::CLI11 nlohmann_json::nlohmann_json tidelock_api tidelock_etcd
                 tidelock_gateway tidelock_monitor tidelock_trail)

add_executable(tidelock main.cc)
target_link_libraries(tidelock PRIVATE tidelock_cli)
# Abseil is a dozen tiny shared libraries, and loading them would slow every command's start.
# A part that has no archive stays shared. See journal/one-client-core.md.
if(NOT TIDELOCK_SANITIZE AND NOT TIDELOCK_SANITIZE_THREADS)
  foreach(part base city hash int128 low_level_hash raw_hash_set raw_logging_internal spinlock_wait
               strings strings_internal throw_delegate time time_zone)
    if(TARGET absl::${part})
      get_target_property(shared absl::${part} LOCATION)
      string(REGEX REPLACE "\\.so[.0-9]*$" .a archive ${shared})
      if(EXISTS ${archive})
        target_link_options(tidelock PRIVATE
                            LINKER:--whole-archive,${archive},--no-whole-archive,--as-needed)
      endif()
    endif()
  endforeach()
endif()
# `tidelock bench` runs that program.
add_dependencies(tidelock tidelock-bench)
