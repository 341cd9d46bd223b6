# What `cmake --install` and the packages install.

install(TARGETS zenith DESTINATION bin)
install(PROGRAMS packaging/mount.zenith DESTINATION sbin)
install(DIRECTORY packaging/examples packaging/prometheus DESTINATION share/zenith USE_SOURCE_PERMISSIONS)
install(SCRIPT cmake/install_manual.cmake)
install(FILES LICENSE DESTINATION share/doc/zenith RENAME copyright)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME zenith.conf)

# These files depend on the built program, or on the prefix that is chosen at install time.
install(CODE "set(program ${CMAKE_CROSSCOMPILING_EMULATOR} \"$<TARGET_FILE:zenith>\")
              set(unit_directory \"${PROJECT_SOURCE_DIR}/packaging/systemd\")")
install(CODE [[
  set(prefix "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}")
  execute_process(COMMAND ${program} manual "${prefix}/share/man/man1" COMMAND_ERROR_IS_FATAL ANY)
  file(MAKE_DIRECTORY "${prefix}/share/bash-completion/completions")
  execute_process(COMMAND ${program} completion bash COMMAND_ERROR_IS_FATAL ANY
                  OUTPUT_FILE "${prefix}/share/bash-completion/completions/zenith")
  file(WRITE "${prefix}/lib/zenith/plugstack.conf"
       "required ${CMAKE_INSTALL_PREFIX}/lib/zenith/zenith-slurm.so ${CMAKE_INSTALL_PREFIX}/bin/zenith\n")
  file(CHMOD "${prefix}/lib/zenith/plugstack.conf" PERMISSIONS OWNER_READ OWNER_WRITE GROUP_READ WORLD_READ)
  file(GLOB units RELATIVE "${unit_directory}" "${unit_directory}/*")
  foreach(unit IN LISTS units)
    file(READ "${unit_directory}/${unit}" text)
    string(REPLACE "/usr/bin/zenith" "${CMAKE_INSTALL_PREFIX}/bin/zenith" text "${text}")
    file(WRITE "${prefix}/lib/systemd/system/${unit}" "${text}")
  endforeach()
]])

# mount(8) looks for this name when it takes the type from the mount table, as in a remount.
install(PROGRAMS packaging/mount.zenith DESTINATION sbin RENAME mount.fuse.zenith)
install(PROGRAMS packaging/configure-updatedb DESTINATION libexec/zenith)
install(FILES packaging/schedulers/htcondor.conf packaging/schedulers/htcondor-starter.conf
        DESTINATION libexec/zenith)

if(ZENITH_GLIBC_SYSROOT)
  include(${CMAKE_CURRENT_LIST_DIR}/cpack.cmake)
endif()
