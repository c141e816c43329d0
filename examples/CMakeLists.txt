# This builds with Tidelock, or by itself against an installed one, as your own project would.
cmake_minimum_required(VERSION 3.25)
project(tidelock_examples LANGUAGES C CXX)
if(PROJECT_IS_TOP_LEVEL)
  find_package(tidelock REQUIRED)
  find_package(tidelock-c REQUIRED)
elseif(NOT TIDELOCK_TESTS)
  return()
endif()
find_package(SQLite3 REQUIRED)

add_executable(gang gang.cc)
target_link_libraries(gang PRIVATE tidelock::tidelock)

add_executable(job_queue job_queue.cc)
target_link_libraries(job_queue PRIVATE tidelock::tidelock)

add_executable(runner runner.c)
target_link_libraries(runner PRIVATE tidelock::c)

add_executable(fenced_store fenced_store.cc)
target_link_libraries(fenced_store PRIVATE tidelock::tidelock SQLite::SQLite3)
