# Warnings, sanitizers, and the optional tools that shorten a build.

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -fstack-protector-strong)
add_compile_definitions(_FILE_OFFSET_BITS=64)
add_link_options(LINKER:--as-needed LINKER:-z,relro)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives inside std::string and std::optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  # Boost.Asio uses fences that ThreadSanitizer does not model; its mutexes order the same accesses.
  set_source_files_properties(src/http/connection.cc src/http/server.cc PROPERTIES COMPILE_OPTIONS -Wno-tsan)
endif()

if(ZENITH_SANITIZERS)
  add_compile_options(-fsanitize=${ZENITH_SANITIZERS} -fno-sanitize-recover=all)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${ZENITH_SANITIZERS})
endif()

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE_PROGRAM})
endif()

find_program(MOLD_PROGRAM mold)
if(MOLD_PROGRAM AND NOT ZENITH_BUILD_FUZZERS AND NOT CMAKE_CROSSCOMPILING)
  add_link_options(-fuse-ld=mold)
endif()
