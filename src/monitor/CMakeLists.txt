find_package(nlohmann_json REQUIRED)
tidelock_library(monitor tidelock_api tidelock_admin tidelock_http tidelock_trail
                 nlohmann_json::nlohmann_json)

# The page is part of the program: each of its files becomes a string for site.cc to include.
foreach(asset index.html page.css page.js charts.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${asset})
  file(READ page/${asset} text)
  file(CONFIGURE OUTPUT page/${asset}.inc CONTENT "R\"asset(@text@)asset\"\n" @ONLY)
endforeach()
target_include_directories(tidelock_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
