# Links every library but glibc statically, where it has an archive. Loading shared libraries was
# most of the start of a process, and a job's LD_LIBRARY_PATH could replace them
# (journal/portable-binary.md).

# Sets `variable` to the path of libNAME.a, or to NAME if there is none.
function(zenith_find_archive variable name)
  find_library(archive lib${name}.a HINTS ${PROJECT_SOURCE_DIR}/build/static-libraries NO_CACHE)
  if(NOT archive)
    set(archive ${name})
  endif()
  set(${variable} ${archive} PARENT_SCOPE)
endfunction()

# Points the imported `target` at the archive of its library. The further arguments name the
# libraries that the archive needs.
function(zenith_prefer_archive target)
  get_target_property(type ${target} TYPE)
  get_target_property(configurations ${target} IMPORTED_CONFIGURATIONS)
  if(type STREQUAL "INTERFACE_LIBRARY")
    set(properties INTERFACE_LINK_LIBRARIES)
  elseif(configurations)
    list(TRANSFORM configurations PREPEND IMPORTED_LOCATION_ OUTPUT_VARIABLE properties)
  endif()
  foreach(property IN LISTS properties ITEMS IMPORTED_LOCATION)
    get_target_property(library ${target} ${property})
    if(NOT library MATCHES "^/[^;]*/lib([^/;]+)\\.so")
      continue()
    endif()
    zenith_find_archive(path ${CMAKE_MATCH_1})
    if(NOT IS_ABSOLUTE ${path})
      return()
    endif()
    set_target_properties(${target} PROPERTIES ${property} ${path})
  endforeach()
  foreach(name IN LISTS ARGN)
    zenith_find_archive(path ${name})
    target_link_libraries(${target} INTERFACE ${path})
  endforeach()
endfunction()

get_directory_property(targets IMPORTED_TARGETS)
list(FILTER targets INCLUDE REGEX "^(absl|fmt|OpenSSL|PkgConfig|prometheus-cpp|ZLIB)::")
foreach(target IN LISTS targets)
  zenith_prefer_archive(${target})
endforeach()
zenith_prefer_archive(LibArchive::LibArchive acl bz2 lz4 lzma z zstd)
add_link_options(-static-libstdc++ -static-libgcc LINKER:--gc-sections LINKER:--exclude-libs,ALL)
