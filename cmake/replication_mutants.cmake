# Puts bugs back into copies of the replication library's sources, and expects the simulation to
# find each. The library itself has no hooks for that.

# zenith_add_mutant(NAME TEST_FILTER VIOLATION [FILE ORIGINAL REPLACEMENT]...)
function(zenith_add_mutant name filter violation)
  set(directory ${PROJECT_BINARY_DIR}/mutants/${name})
  set(files)
  foreach(index RANGE 3 ${ARGC} 3)
    if(index EQUAL ARGC)
      break()
    endif()
    math(EXPR original_index "${index} + 1")
    math(EXPR replacement_index "${index} + 2")
    set(file ${ARGV${index}})
    if(NOT file IN_LIST files)
      list(APPEND files ${file})
      set(source ${PROJECT_SOURCE_DIR}/src/replication/${file})
      set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
      file(READ ${source} text_${file})
    endif()
    string(FIND "${text_${file}}" "${ARGV${original_index}}" position)
    if(position EQUAL -1)
      message(FATAL_ERROR "mutant ${name}: ${file} no longer contains: ${ARGV${original_index}}")
    endif()
    string(REPLACE "${ARGV${original_index}}" "${ARGV${replacement_index}}" text_${file} "${text_${file}}")
  endforeach()
  foreach(file IN LISTS files)
    file(CONFIGURE OUTPUT ${directory}/${file} CONTENT "${text_${file}}" @ONLY)
  endforeach()
  list(TRANSFORM files PREPEND ${directory}/)
  # The linker takes these objects instead of the library's.
  add_executable(replication_mutant_${name} ${files} $<TARGET_OBJECTS:replication_mutant_tests>)
  target_compile_options(replication_mutant_${name} PRIVATE -w)
  set_target_properties(replication_mutant_${name} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${directory} EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(replication_mutant_${name} PRIVATE zenith_replication_testing zenith_test_main)
  add_test(NAME ReplicationMutant.${name} COMMAND replication_mutant_${name} --gtest_filter=${filter})
  set_tests_properties(ReplicationMutant.${name} PROPERTIES
    PASS_REGULAR_EXPRESSION "${violation}" ENVIRONMENT ZENITH_SIMULATION_SEEDS=100000 TIMEOUT 600)
endfunction()

add_library(replication_mutant_tests OBJECT src/replication/simulation_test.cc)
set_target_properties(replication_mutant_tests PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(replication_mutant_tests PRIVATE zenith_replication_testing)

# journal/bugs/ describes Z1 to Z4.
zenith_add_mutant(Z1 *RotationIsLost "confirmed publish"
  epoch_history.cc "return history.epoch.limit >=" "return false && history.epoch.limit >=")
zenith_add_mutant(Z2 *ForcedRecovery* "a forced recovery has dropped"
  origin_adoption.cc "  if (required_revision) {" "  if (false) {")
zenith_add_mutant(Z3_read_error *UnreadableObjects "although it has all their objects"
  repository_head.cc "absl::IsNotFound(status) ||" "!status.ok() ||")
zenith_add_mutant(Z3_unrecorded_confirmation *UnreadableObjects "dropped a confirmed publish"
  origin_quorums.cc "record.confirmed_revision = std::max" "std::max"
  origin_machine.cc "state.core.attempted_record.confirmed_revision >= revision" "true")
zenith_add_mutant(Z4 *WithoutReplicas "dropped a confirmed publish"
  origin_adoption.cc "if (transition_.record().replica_urls.empty() &&" "if (false &&")
# journal/replication-state-machine.md describes these two.
zenith_add_mutant(lost_acknowledgement *SurvivesTwoOrigins "two trees|confirmed publish"
  origin_proposal.cc "!state_.is_proposal_verified &&" "false &&")
zenith_add_mutant(lost_proposal *LastCopyOfAProposal "two trees|confirmed publish"
  origin_quorums.cc "|| HasLaterProposal(leader)" "")
zenith_add_mutant(N4401 *SnapshotLacksTheSuccessor "confirmed publish"
  origin_quorums.cc "if (!MayBeRolledBack(leader, replica))" "if (!IsUnverified(leader, replica))")
zenith_add_mutant(standby_follows_minority *StandbyIgnores* "adopted a forged revision"
  origin_standby.cc "responses[quorum - 1]" "responses[0]")
# journal/bugs/former-origin-takes-over-without-voters.md describes this one.
zenith_add_mutant(former_origin_recovers *FormerOriginWaits* "confirmed publish"
  origin_standby.cc "(is_running || !IsPromoted(state))" "is_running")
