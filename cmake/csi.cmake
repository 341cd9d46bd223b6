# zenith-csi, the only program that links gRPC. It is built if gRPC is installed, and goes into a
# container image instead of the packages.

if(ZENITH_SANITIZERS OR ZENITH_GLIBC_SYSROOT OR CMAKE_CROSSCOMPILING OR ZENITH_BUILD_FUZZERS)
  return()
endif()
pkg_check_modules(grpc QUIET IMPORTED_TARGET grpc++ protobuf)
find_program(PROTOC protoc)
find_program(GRPC_PLUGIN grpc_cpp_plugin)
if(NOT grpc_FOUND OR NOT PROTOC OR NOT GRPC_PLUGIN)
  return()
endif()

# At configuration time, because scripts/lint needs the headers without a build.
set(generated ${PROJECT_BINARY_DIR}/protocols)
file(MAKE_DIRECTORY ${generated})
add_executable(zenith-csi src/csi/main.cc src/csi/volume_publisher.cc)
foreach(name csi registration)
  set(definition ${PROJECT_SOURCE_DIR}/src/csi/${name}.proto)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${definition})
  if(${definition} IS_NEWER_THAN ${generated}/${name}.grpc.pb.cc)
    execute_process(COMMAND ${PROTOC} -I${PROJECT_SOURCE_DIR}/src/csi --cpp_out=${generated} --grpc_out=${generated}
                            --plugin=protoc-gen-grpc=${GRPC_PLUGIN} ${definition} COMMAND_ERROR_IS_FATAL ANY)
  endif()
  target_sources(zenith-csi PRIVATE ${generated}/${name}.pb.cc ${generated}/${name}.grpc.pb.cc)
endforeach()
target_include_directories(zenith-csi SYSTEM PRIVATE ${generated})
target_link_libraries(zenith-csi PRIVATE zenith_worker CLI11::CLI11 PkgConfig::grpc)
