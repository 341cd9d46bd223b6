# Fails if a non-test file in DIRECTORY includes a project header outside ALLOWED, or if a file in
# one of PARTS includes a header from a later one. If PARTS is not empty, every file must be in one.
# Both lists are comma-separated.

cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";" allowed_libraries "${ALLOWED}")
string(REPLACE "," ";" parts "${PARTS}")
cmake_path(GET DIRECTORY FILENAME library)

# Sets `result` to the index in `parts` of `path` without its extension, or else of its first
# component, or to -1.
function(find_part_index path result)
  cmake_path(REMOVE_EXTENSION path)
  if(NOT path IN_LIST parts)
    string(REGEX MATCH "^[^/]+" path "${path}")
  endif()
  list(FIND parts "${path}" index)
  set(${result} ${index} PARENT_SCOPE)
endfunction()

file(GLOB_RECURSE files ${DIRECTORY}/*.cc ${DIRECTORY}/*.h)
list(FILTER files EXCLUDE REGEX "_test\\.cc$|/testing/[^/]+$")
foreach(file IN LISTS files)
  file(RELATIVE_PATH relative_path ${DIRECTORY} ${file})
  find_part_index(${relative_path} file_index)
  if(parts AND file_index LESS 0)
    message(SEND_ERROR "${file} is in none of the parts of ${library}: ${PARTS}")
  endif()
  file(STRINGS ${file} includes REGEX "^#include \"")
  foreach(include IN LISTS includes)
    string(REGEX MATCH "\"([a-z]+)/" _ "${include}")
    if(IS_DIRECTORY ${DIRECTORY}/../${CMAKE_MATCH_1} AND NOT CMAKE_MATCH_1 IN_LIST allowed_libraries)
      message(SEND_ERROR "${file}: ${include} breaks the layering; allowed libraries: ${ALLOWED}")
    endif()
    if(include MATCHES "\"${library}/([^\"]+)")
      find_part_index(${CMAKE_MATCH_1} header_index)
      if(header_index GREATER file_index)
        message(SEND_ERROR "${file}: ${include} breaks the layering; from lowest to highest: ${PARTS}")
      endif()
    endif()
  endforeach()
endforeach()
