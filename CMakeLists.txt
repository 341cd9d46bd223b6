cmake_minimum_required(VERSION 3.25)
project(zenith VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

option(ZENITH_BUILD_TESTS "Build the unit tests and the benchmark programs" ON)
option(ZENITH_BUILD_FUZZERS "Build the libFuzzer targets (needs Clang)" OFF)
set(ZENITH_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
set(ZENITH_GLIBC_SYSROOT "" CACHE PATH "Directory with an older glibc to link the installed programs against")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/libraries.cmake)

# Each library may include only the libraries that it depends on, directly or not.
zenith_add_library(base
  PUBLIC absl::status absl::statusor absl::strings absl::time absl::flat_hash_map absl::flat_hash_set
         absl::btree absl::cleanup absl::function_ref fmt::fmt Threads::Threads prometheus-cpp::core
         nlohmann_json::nlohmann_json
  PRIVATE OpenSSL::Crypto PkgConfig::zstd spdlog::spdlog_header_only)
set_source_files_properties(src/base/version.cc PROPERTIES COMPILE_DEFINITIONS ZENITH_VERSION="${PROJECT_VERSION}")
# See src/base/thread_shortage.cc.
target_link_options(zenith_base INTERFACE LINKER:--wrap=pthread_create,--undefined=__wrap_pthread_create)
zenith_add_library(pin LAYERS base)
zenith_add_library(format LAYERS base)
zenith_add_library(store LAYERS format)
zenith_add_library(http LAYERS format PRIVATE Boost::headers OpenSSL::SSL)
# Also in builds without NDEBUG: Boost 1.81 wrongly asserts that the last chunk arrives in one read.
set_source_files_properties(src/http/client_wire.cc src/http/wire.cc PROPERTIES
  COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
zenith_add_library(catalog LAYERS store http)
zenith_add_library(fetch LAYERS store http)
zenith_add_library(trace LAYERS catalog)
zenith_add_library(grid LAYERS trace)
zenith_add_library(publish LAYERS trace fetch PUBLIC LibArchive::LibArchive PkgConfig::sqlite3 ZLIB::ZLIB)
zenith_add_library(replication LAYERS format)
zenith_add_library(replica LAYERS grid fetch replication)
zenith_add_library(proxy LAYERS grid fetch)
zenith_add_library(worker LAYERS grid fetch pin PUBLIC PkgConfig::fuse3
  PARTS privilege client_options content revision prefetch read_health client_status client
        fuse inode preload vfs daemon job)
zenith_add_library(cluster LAYERS http)
zenith_add_library(origin LAYERS publish replica)
zenith_add_library(transaction LAYERS publish worker)
zenith_add_library(cvmfs LAYERS publish PRIVATE OpenSSL::Crypto)
zenith_add_library(export LAYERS publish replica worker)

# Subcommands register themselves, so their objects go straight into the executable.
file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cc)
add_executable(zenith ${cli_sources})
target_link_libraries(zenith PRIVATE zenith_cluster zenith_origin zenith_transaction zenith_export zenith_proxy
  zenith_cvmfs CLI11::CLI11)
# Without the definitions of its target, toml++ is header-only.
target_include_directories(zenith SYSTEM PRIVATE
  $<TARGET_PROPERTY:tomlplusplus::tomlplusplus,INTERFACE_INCLUDE_DIRECTORIES>)

if(ZENITH_BUILD_TESTS)
  set_source_files_properties(src/base/testing/golden.cc PROPERTIES
    COMPILE_DEFINITIONS ZENITH_GOLDEN_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/golden")
endif()
if(ZENITH_BUILD_TESTS AND NOT ZENITH_SANITIZERS)
  include(cmake/replication_mutants.cmake)
endif()
if(ZENITH_BUILD_TESTS AND EXISTS ${PROJECT_SOURCE_DIR}/bench/CMakeLists.txt)
  add_subdirectory(bench)
endif()
if(ZENITH_BUILD_FUZZERS)
  add_subdirectory(fuzz)
endif()

include(cmake/sysroot.cmake)
zenith_link_against_sysroot(zenith)
include(cmake/job_pinning.cmake)
include(cmake/csi.cmake)
include(cmake/packaging.cmake)
