tidelock_library(capi tidelock_api)
target_compile_definitions(tidelock_capi PRIVATE TIDELOCK_RELEASE="${PROJECT_VERSION}")

# libtidelock-c.so, which exports only the C interface. Its number changes only if that breaks.
add_library(tidelock_c SHARED $<TARGET_OBJECTS:tidelock_capi>)
add_library(tidelock::c ALIAS tidelock_c)
set_target_properties(tidelock_c PROPERTIES
  OUTPUT_NAME tidelock-c EXPORT_NAME c VERSION 1.0.0 SOVERSION 1 LINKER_LANGUAGE CXX
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR} LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(tidelock_c INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(tidelock_c PRIVATE tidelock_api)
# A thread that waits for a name server can outlive its client, so the code must stay loaded.
target_link_options(tidelock_c PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                       LINKER:-z,nodelete,--as-needed)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
set(package ${CMAKE_INSTALL_LIBDIR}/cmake/tidelock-c)
file(RELATIVE_PATH pkgconfig_to_headers ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(tidelock-c.pc.in tidelock-c.pc @ONLY)
write_basic_package_version_file(tidelock-c-config-version.cmake COMPATIBILITY AnyNewerVersion)

install(TARGETS tidelock_c EXPORT tidelock-c-config COMPONENT c-library
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(FILES ${PROJECT_SOURCE_DIR}/include/tidelock/tidelock.h
              ${PROJECT_SOURCE_DIR}/include/tidelock/testing.h
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/tidelock COMPONENT c-library)
install(EXPORT tidelock-c-config NAMESPACE tidelock:: DESTINATION ${package} COMPONENT c-library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tidelock-c-config-version.cmake
        DESTINATION ${package} COMPONENT c-library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tidelock-c.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT c-library)
