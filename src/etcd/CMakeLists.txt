# The shared library would slow every command's start. See journal/etcd-front.md.
set(Protobuf_USE_STATIC_LIBS ON)
find_package(Protobuf REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED)

# The messages are generated here, and not by the build, since lint only configures.
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS api.proto ${Protobuf_PROTOC_EXECUTABLE})
if(${CMAKE_CURRENT_SOURCE_DIR}/api.proto IS_NEWER_THAN ${generated}/etcd/api.pb.cc OR
   ${Protobuf_PROTOC_EXECUTABLE} IS_NEWER_THAN ${generated}/etcd/api.pb.cc)
  file(MAKE_DIRECTORY ${generated})
  execute_process(COMMAND ${Protobuf_PROTOC_EXECUTABLE} --cpp_out=${generated} etcd/api.proto
                  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src COMMAND_ERROR_IS_FATAL ANY)
endif()
add_library(etcd_messages STATIC ${generated}/etcd/api.pb.cc)
set_target_properties(etcd_messages PROPERTIES UNITY_BUILD OFF)
target_compile_options(etcd_messages PRIVATE -w)
target_include_directories(etcd_messages SYSTEM PUBLIC ${generated})
target_link_libraries(etcd_messages PUBLIC protobuf::libprotobuf)

tidelock_library(etcd tidelock_api tidelock_http etcd_messages nlohmann_json::nlohmann_json)
