# zenith-bench: the tree generator, the job runner and the WAN delay line.

pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
file(GLOB tool_sources CONFIGURE_DEPENDS tool/*.cc)
add_executable(zenith-bench ${tool_sources})
target_include_directories(zenith-bench PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(zenith-bench PRIVATE XXH_INLINE_ALL)
target_link_libraries(zenith-bench PRIVATE zenith_format CLI11::CLI11 LibArchive::LibArchive
                      PkgConfig::xxhash)
set_target_properties(zenith-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(zenith-index-bench index_benchmark.cc)
target_link_libraries(zenith-index-bench PRIVATE zenith_origin)
set_target_properties(zenith-index-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(zenith-layout-bench layout_benchmark.cc)
target_link_libraries(zenith-layout-bench PRIVATE zenith_catalog)
set_target_properties(zenith-layout-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(zenith-peer-bench peer_benchmark.cc)
target_link_libraries(zenith-peer-bench PRIVATE zenith_fetch CLI11::CLI11)
set_target_properties(zenith-peer-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(zenith-storm-simulation storm_simulation.cc ../src/proxy/testing/simulated_site.cc
               ../src/proxy/testing/simulated_worker.cc ../src/proxy/testing/simulated_job.cc)
target_link_libraries(zenith-storm-simulation PRIVATE zenith_proxy CLI11::CLI11)
set_target_properties(zenith-storm-simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
