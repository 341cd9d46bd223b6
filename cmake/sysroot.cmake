# zenith_link_against_sysroot(TARGET...)
#
# If ZENITH_GLIBC_SYSROOT is set, links the targets against the glibc in that directory. Compiler
# options do not change, so ccache supplies the objects of the ordinary build.

add_library(zenith_glibc_compat STATIC EXCLUDE_FROM_ALL packaging/glibc_compat.cc)
set_target_properties(zenith_glibc_compat PROPERTIES POSITION_INDEPENDENT_CODE ON)

function(zenith_link_against_sysroot)
  set(root ${ZENITH_GLIBC_SYSROOT})
  if(NOT root)
    return()
  endif()
  foreach(target IN LISTS ARGN)
    target_link_options(${target} PRIVATE --sysroot=${root} -B${root}/usr/lib64 -L${root}/usr/lib64)
    target_link_libraries(${target} PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,zenith_glibc_compat> dl pthread resolv rt)
  endforeach()
endfunction()
