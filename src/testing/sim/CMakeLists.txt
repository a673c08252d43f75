find_package(CLI11 REQUIRED)
tessdb_add_component(sim LONG_TESTS TEST_SHARDS 47
  SLOWEST_TESTS *.PeersDieAfterAPauseOfTenMinutes/3 *.PeersDieAfterAPauseOfTenMinutes/2
                *.LogSurvivesARollingRestartThatDoesNotWaitForTheBackfill/3 *.SeedReproducesTheRun
  DEPENDS tessdb_client tessdb_history tessdb_node tessdb_sim_kernel)

# The library already has the target name tessdb_sim.
add_executable(tessdb_sim_program main.cpp)
set_target_properties(tessdb_sim_program PROPERTIES OUTPUT_NAME tessdb_sim)
target_link_libraries(tessdb_sim_program PRIVATE tessdb_sim CLI11::CLI11)

if(TESSDB_BUILD_TESTS)
  if(CMAKE_BUILD_TYPE STREQUAL "Release")
    add_test(NAME sim_seeds COMMAND tessdb_sim_program --seed 1 --count 1000 --jobs ${seed_job_count})
    add_test(NAME sim_144_nodes COMMAND tessdb_sim_program --seed 1 --nodes 144 --workers 1)
    set_tests_properties(sim_144_nodes PROPERTIES COST 300)
  else()
    add_test(NAME sim_seeds COMMAND tessdb_sim_program --seed 1 --count 50 --jobs ${seed_job_count})
  endif()
  set_tests_properties(sim_seeds PROPERTIES PROCESSORS ${seed_job_count} COST 400)
endif()
