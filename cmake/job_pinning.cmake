# The set-user-ID launcher, the Slurm plugin and the HTCondor wrapper. The launcher and the plugin
# run with privileges, so they link nothing but the standard library.

set(mount_sources src/pin/caller_check.cc src/pin/inner_mount_check.cc src/pin/mount_calls.cc
                  src/pin/mount_info.cc src/pin/mount_isolation.cc src/pin/pin_verification.cc
                  src/pin/pins.cc src/pin/revision_mount.cc)
add_executable(zenith-launcher src/launcher/main.cc ${mount_sources})
target_link_options(zenith-launcher PRIVATE -static)
add_executable(htcondor-job-environment src/launcher/job_environment.cc)
target_link_options(htcondor-job-environment PRIVATE -static)
file(GLOB slurm_sources CONFIGURE_DEPENDS src/slurm/*.cc)
add_library(zenith-slurm MODULE ${slurm_sources} ${mount_sources})
set_target_properties(zenith-slurm PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden)
target_link_options(zenith-slurm PRIVATE -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL)
target_link_libraries(zenith-slurm PRIVATE ${CMAKE_DL_LIBS})
zenith_link_against_sysroot(zenith-slurm)

foreach(target zenith-launcher htcondor-job-environment zenith-slurm)
  target_include_directories(${target} PRIVATE src)
  # A sanitizer's runtime works neither in a static program nor in Slurm's processes.
  target_compile_options(${target} PRIVATE -fno-sanitize=all)
  target_compile_definitions(${target} PRIVATE _GLIBCXX_ASSERTIONS)
  target_link_options(${target} PRIVATE -fno-sanitize=all LINKER:--gc-sections)
  add_dependencies(zenith ${target})
endforeach()

install(TARGETS zenith-launcher DESTINATION libexec/zenith PERMISSIONS SETUID
        OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
install(TARGETS htcondor-job-environment DESTINATION libexec/zenith)
install(TARGETS zenith-slurm DESTINATION lib/zenith)
install(PROGRAMS packaging/schedulers/configure-schedulers packaging/schedulers/htcondor-starter
        packaging/schedulers/htcondor-job-wrapper packaging/schedulers/htcondor-input-check
        DESTINATION libexec/zenith)
