# zenith_add_library(NAME [LAYERS name...] [PARTS name...]
#                    [PUBLIC target...] [PRIVATE target...])
#
# Builds src/NAME as zenith_NAME, src/NAME/testing as zenith_NAME_testing (code that tests share),
# and src/NAME/*_test.cc as NAME_test. The build fails if a source file of the library includes a
# header from outside LAYERS and their own dependencies, or if a file in one of PARTS includes a
# header from a later one. A part is a subdirectory, or a file path without its extension.

if(ZENITH_BUILD_TESTS)
  include(${CMAKE_CURRENT_LIST_DIR}/test_main.cmake)
endif()

function(zenith_add_static_library target)
  if(ARGN)
    add_library(${target} STATIC ${ARGN})
  else()
    file(CONFIGURE OUTPUT empty.cc CONTENT "")
    add_library(${target} STATIC ${PROJECT_BINARY_DIR}/empty.cc)
  endif()
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src)
endfunction()

function(zenith_add_library name)
  cmake_parse_arguments(ARG "" "" "LAYERS;PARTS;PUBLIC;PRIVATE" ${ARGN})
  set(directory ${PROJECT_SOURCE_DIR}/src/${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc ${directory}/*.h)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$|/testing/[^/]+$")

  set(allowed ${name})
  foreach(layer IN LISTS ARG_LAYERS)
    list(APPEND allowed ${zenith_${layer}_allowed})
  endforeach()
  list(REMOVE_DUPLICATES allowed)
  set(zenith_${name}_allowed ${allowed} PARENT_SCOPE)
  list(JOIN allowed "," allowed)
  list(JOIN ARG_PARTS "," parts)
  add_custom_command(
    OUTPUT ${name}.layering
    COMMAND ${CMAKE_COMMAND} -DDIRECTORY=${directory} -DALLOWED=${allowed}
            -DPARTS=${parts}
            -P ${PROJECT_SOURCE_DIR}/cmake/check_layering.cmake
    COMMAND ${CMAKE_COMMAND} -E touch ${name}.layering
    DEPENDS ${sources}
    VERBATIM)

  list(FILTER sources INCLUDE REGEX "\\.cc$")
  list(TRANSFORM ARG_LAYERS PREPEND zenith_)
  zenith_add_static_library(zenith_${name} ${sources})
  target_sources(zenith_${name} PRIVATE ${name}.layering)
  target_link_libraries(zenith_${name} PUBLIC ${ARG_LAYERS} ${ARG_PUBLIC} PRIVATE ${ARG_PRIVATE})

  if(NOT ZENITH_BUILD_TESTS)
    return()
  endif()
  file(GLOB testing_sources CONFIGURE_DEPENDS ${directory}/testing/*.cc)
  list(TRANSFORM ARG_LAYERS APPEND _testing)
  zenith_add_static_library(zenith_${name}_testing ${testing_sources})
  target_link_libraries(zenith_${name}_testing
    PUBLIC zenith_${name} ${ARG_LAYERS} GTest::gmock ${RAPIDCHECK_LIBRARY})

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${directory}/*_test.cc)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_compile_options(${name}_test PRIVATE -O1)
    target_link_libraries(${name}_test PRIVATE zenith_${name}_testing zenith_test_main ${ARG_PRIVATE})
    string(MD5 name_hash ${name}_test)
    string(SUBSTRING ${name_hash} 0 8 name_hash)
    math(EXPR rapidcheck_seed 0x${name_hash})
    # The searches of the replication protocol are deterministic, so their timeout only detects a
    # hang. A sanitizer makes them 15 times slower, and as the longest tests they start first.
    set(timeout_seconds 600)
    set(cost 0)
    if(name STREQUAL replication AND ZENITH_SANITIZERS)
      set(timeout_seconds 3600)
      set(cost 1000)
    endif()
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES
                         TIMEOUT ${timeout_seconds} COST ${cost} ENVIRONMENT RC_PARAMS=seed=${rapidcheck_seed})
  endif()
endfunction()
