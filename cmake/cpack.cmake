# The Debian package, RPM and tarball that scripts/package builds from the install rules.

set(CPACK_PACKAGE_CONTACT "Zenith maintainers")
set(CPACK_PACKAGE_VENDOR "Zenith maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Read-only network filesystem for large software trees")
set(CPACK_PACKAGE_DESCRIPTION "The publisher, origin, replica, site proxy and FUSE client of Zenith.")
set(CPACK_PACKAGING_INSTALL_PREFIX /usr)
set(CPACK_SYSTEM_NAME linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_STRIP_FILES ON)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "aarch64")
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE arm64)
  set(CPACK_RPM_PACKAGE_ARCHITECTURE aarch64)
endif()

set(hooks ${PROJECT_SOURCE_DIR}/packaging/hooks)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.28), fuse3, passwd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${hooks}/postinst ${hooks}/prerm ${hooks}/triggers)

# CPack has no variable for an RPM trigger, so its section follows the text of %post.
file(READ ${hooks}/postinst post_script)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${hooks}/postinst)
file(WRITE ${PROJECT_BINARY_DIR}/rpm-post "${post_script}
%triggerin -- mlocate, plocate
/usr/libexec/zenith/configure-updatedb enable
")
# After a downgrade to a package without configure-schedulers, %postun runs its own copy.
set(schedulers_path ${PROJECT_SOURCE_DIR}/packaging/schedulers/configure-schedulers)
file(READ ${schedulers_path} schedulers_script)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${schedulers_path})
string(REPLACE "%" "%%" schedulers_script "${schedulers_script}")
file(WRITE ${PROJECT_BINARY_DIR}/rpm-postun "\
[ \"$1\" != 0 ] && [ ! -e /usr/libexec/zenith/configure-schedulers ] || exit 0
set -- disable
${schedulers_script}")
set(CPACK_RPM_POST_UNINSTALL_SCRIPT_FILE ${PROJECT_BINARY_DIR}/rpm-postun)
set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_REQUIRES "diffutils, fuse3, shadow-utils, util-linux")
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${PROJECT_BINARY_DIR}/rpm-post)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${hooks}/prerm)
set(CPACK_RPM_SPEC_MORE_DEFINE "%define __os_install_post /bin/true\n%define _build_id_links none")
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION
    /usr/sbin /usr/libexec /usr/lib/systemd /usr/lib/systemd/system /usr/lib/sysusers.d /usr/share/man
    /usr/share/man/man1 /usr/share/bash-completion /usr/share/bash-completion/completions)

# The notices of the libraries that are linked in.
foreach(package libabsl-dev libboost1.81-dev libbz2-dev libcli11-dev libfmt-dev libfuse3-dev libarchive-dev
        liblz4-dev liblzma-dev libspdlog-dev libsqlite3-dev libssl-dev libtomlplusplus-dev libxxhash-dev
        libzstd-dev nlohmann-json3-dev prometheus-cpp-dev zlib1g-dev)
  file(REAL_PATH /usr/share/doc/${package}/copyright notice)
  string(REGEX REPLACE "-dev$" "" name ${package})
  install(FILES ${notice} DESTINATION share/doc/zenith/third-party RENAME ${name})
endforeach()
include(CPack)
