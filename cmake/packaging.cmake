# `cmake --install`, and the Debian and RPM packages that scripts/package builds.

install(TARGETS zenith DESTINATION bin)
install(PROGRAMS packaging/mount.zenith DESTINATION sbin)
install(DIRECTORY packaging/examples packaging/prometheus DESTINATION share/zenith USE_SOURCE_PERMISSIONS)
install(DIRECTORY docs/ DESTINATION share/doc/zenith/docs)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/zenith)
install(FILES LICENSE DESTINATION share/doc/zenith RENAME copyright)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME zenith.conf)

# These files depend on the built program, or on the prefix that is chosen at install time.
install(CODE "set(program \"$<TARGET_FILE:zenith>\")
              set(unit_directory \"${PROJECT_SOURCE_DIR}/packaging/systemd\")")
install(CODE [[
  set(prefix "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}")
  execute_process(COMMAND "${program}" manual "${prefix}/share/man/man1" COMMAND_ERROR_IS_FATAL ANY)
  file(MAKE_DIRECTORY "${prefix}/share/bash-completion/completions")
  execute_process(COMMAND "${program}" completion bash COMMAND_ERROR_IS_FATAL ANY
                  OUTPUT_FILE "${prefix}/share/bash-completion/completions/zenith")
  file(GLOB units RELATIVE "${unit_directory}" "${unit_directory}/*.service")
  foreach(unit IN LISTS units)
    file(READ "${unit_directory}/${unit}" text)
    string(REPLACE "/usr/bin/zenith" "${CMAKE_INSTALL_PREFIX}/bin/zenith" text "${text}")
    file(WRITE "${prefix}/lib/systemd/system/${unit}" "${text}")
  endforeach()
]])

set(CPACK_PACKAGE_CONTACT "Zenith maintainers")
set(CPACK_PACKAGE_VENDOR "Zenith maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Read-only network filesystem for large software trees")
set(CPACK_PACKAGE_DESCRIPTION "The publisher, origin, replica, site proxy and FUSE client of Zenith.")
set(CPACK_STRIP_FILES ON)

set(hooks ${PROJECT_SOURCE_DIR}/packaging/hooks)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "fuse3, passwd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${hooks}/postinst ${hooks}/prerm)

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_REQUIRES "fuse3, shadow-utils, util-linux")
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${hooks}/postinst)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${hooks}/prerm)
set(CPACK_RPM_SPEC_MORE_DEFINE "%define __brp_compress /bin/true")
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION
    /usr/sbin /usr/lib/systemd /usr/lib/systemd/system /usr/lib/sysusers.d /usr/share/man
    /usr/share/man/man1 /usr/share/bash-completion /usr/share/bash-completion/completions)
include(CPack)
