# Shows that the simulator catches seeded bugs. Each test links the simulator with a mutated copy of
# one source file, which takes precedence over the original in its static library.
if(NOT TESSDB_BUILD_TESTS OR NOT CMAKE_BUILD_TYPE STREQUAL "Release")
  return()
endif()

set_property(DIRECTORY PROPERTY LABELS simulation)
add_custom_target(mutants)
add_test(NAME build_mutants COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target mutants)
set_tests_properties(build_mutants PROPERTIES FIXTURES_SETUP mutants COST 500)

# Replaces ORIGINAL with REPLACEMENT in SOURCE. The test passes if a seed with the fault classes
# FAULTS fails with a description that starts with the regular expression EXPECTED. RARE marks a bug
# that needs hundreds of seeds, which then run in parallel.
function(tessdb_add_mutant name)
  cmake_parse_arguments(ARG "RARE" "SOURCE;ORIGINAL;REPLACEMENT;FAULTS;EXPECTED" "" ${ARGN})
  set(source ${PROJECT_SOURCE_DIR}/src/${ARG_SOURCE})
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/mutate_source.cmake)
  add_custom_command(
    OUTPUT ${name}.cpp
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DOUTPUT=${name}.cpp "-DORIGINAL=${ARG_ORIGINAL}"
            "-DREPLACEMENT=${ARG_REPLACEMENT}" -P ${script}
    DEPENDS ${source} ${script}
    VERBATIM)
  add_executable(mutant_${name} EXCLUDE_FROM_ALL ${name}.cpp $<TARGET_OBJECTS:tessdb_sim_program>)
  set_target_properties(mutant_${name} PROPERTIES UNITY_BUILD OFF)
  string(REGEX MATCH "^((cluster|engine)/)?[a-z_]+" component ${ARG_SOURCE})
  set_source_files_properties(${source} DIRECTORY ${PROJECT_SOURCE_DIR}/src/${component}
                              PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  target_link_options(mutant_${name} PRIVATE LINKER:--strip-debug)
  target_link_libraries(mutant_${name} PRIVATE tessdb_sim)
  add_dependencies(mutants mutant_${name})
  set(job_count 1)
  if(ARG_RARE)
    set(job_count ${seed_job_count})
  endif()
  # grep exits at the expected failure, so SIGPIPE ends the search at the next one.
  add_test(NAME mutant_${name} COMMAND sh -c "\"$@\" | grep -m 1 -E 'failed: ${ARG_EXPECTED}'" sh
           $<TARGET_FILE:mutant_${name}> --seed 1 --count 1000 --jobs ${job_count} --max-failures 10
           --faults ${ARG_FAULTS})
  set_tests_properties(mutant_${name} PROPERTIES COST 200 FIXTURES_REQUIRED mutants)
endfunction()

tessdb_add_mutant(early_reply
  SOURCE engine/transaction/reply_queue.cpp
  ORIGINAL "log_.get_confirmed_barrier()"
  REPLACEMENT "log_.get_confirmed_barrier() + 1"
  FAULTS crash,partition
  EXPECTED "P[12]: an acknowledged commit is missing")

tessdb_add_mutant(unconfirmed_read
  SOURCE engine/transaction/request_batch.cpp
  ORIGINAL "request_barrier()"
  REPLACEMENT "get_confirmed_barrier()"
  FAULTS partition,pause
  EXPECTED "P[34]: a read")

tessdb_add_mutant(unvalidated_read
  SOURCE engine/transaction/coordinator/dependent_read.cpp
  ORIGINAL "access.read.version <= committed_version"
  REPLACEMENT "true"
  FAULTS pause
  EXPECTED "serializability")

tessdb_add_mutant(double_grant
  SOURCE cluster/membership/acceptor.cpp
  ORIGINAL "vote.accepted = state_.accepted"
  REPLACEMENT "vote.accepted = context_.self.node == kArbitratorId ? std::nullopt : state_.accepted"
  FAULTS partition
  EXPECTED "P5")

tessdb_add_mutant(missing_sync
  SOURCE cluster/durability/log_segment.cpp
  ORIGINAL "file_->sync()"
  REPLACEMENT "Status()"
  FAULTS power
  EXPECTED "(P2|liveness)")

tessdb_add_mutant(unconditional_expiry
  SOURCE engine/transaction/maintenance/row_expirer.cpp
  ORIGINAL "column(table.schema.expiry_column) <= parameter(0)"
  REPLACEMENT "row_exists()"
  FAULTS delay,pause
  EXPECTED "P2: a renewed row is missing")

tessdb_add_mutant(repeated_prepare
  SOURCE engine/transaction/participant/participant.cpp
  ORIGINAL "primary_.state.get_prepare_table().find_prepare(step.id) != nullptr"
  REPLACEMENT "false"
  FAULTS link
  EXPECTED "src/engine/partition/partition_state.cpp:[0-9]+: check failed: is_applied")

tessdb_add_mutant(unvalidated_reference
  SOURCE engine/transaction/coordinator/dependent_read.cpp
  ORIGINAL "access.read.version > last_round_version_"
  REPLACEMENT "false"
  FAULTS delay,pause
  EXPECTED "serializability")

tessdb_add_mutant(unlocked_id RARE
  SOURCE engine/transaction/outcome_service.cpp
  ORIGINAL "prepares.get_holders(hash_identity(identity)).empty()"
  REPLACEMENT "true"
  FAULTS crash,pause
  EXPECTED "P[2346]")

tessdb_add_mutant(unlocked_range
  SOURCE engine/transaction/participant/range_conflicts.cpp
  ORIGINAL "prepare->id.attempt != attempt_"
  REPLACEMENT "false"
  FAULTS pause
  EXPECTED "ranges")

tessdb_add_mutant(unnoticed_range_removal
  SOURCE engine/storage/secondary_index.cpp
  ORIGINAL "std::max(gap_version, version)"
  REPLACEMENT "0"
  FAULTS pause
  EXPECTED "ranges")

tessdb_add_mutant(unconfirmed_term RARE
  SOURCE client/read_confirmer.cpp
  ORIGINAL "confirmed.batch_number >= reply.ticket.batch_number"
  REPLACEMENT "true"
  FAULTS partition,pause
  EXPECTED "P4: a read")

tessdb_add_mutant(uncommitted_version RARE
  SOURCE engine/transaction/outcome_service.cpp
  ORIGINAL "read_version > make_row_version(*commit)"
  REPLACEMENT "false"
  FAULTS partition,pause
  EXPECTED "P[34]: a read")

tessdb_add_mutant(ignored_seal RARE
  SOURCE engine/transaction/participant/participant.cpp
  ORIGINAL "decisions.find(attempt)"
  REPLACEMENT "decisions.end()"
  FAULTS offline
  EXPECTED "P3")

tessdb_add_mutant(ignored_return RARE
  SOURCE cluster/membership/recovery_planner.cpp
  ORIGINAL "restart_epoch < seal.resume_epoch"
  REPLACEMENT "true"
  FAULTS offline,power
  EXPECTED "P[23]")

tessdb_add_mutant(missing_backfill
  SOURCE cluster/replication/witness.cpp
  ORIGINAL "reaches_every_disk_ = false"
  REPLACEMENT "reaches_every_disk_ = true, backfill_.reset()"
  FAULTS crash
  EXPECTED "the witness files of partition")
