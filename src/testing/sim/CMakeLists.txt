find_package(CLI11 REQUIRED)
tessdb_add_component(sim SIMULATED_TESTS TEST_SHARDS 64
  SLOWEST_TESTS *.PeersDieAfterAPauseOfTenMinutes/3 *.PeersDieAfterAPauseOfTenMinutes/2
                *.LogSurvivesARollingRestartThatDoesNotWaitForTheBackfill/3 *.SeedReproducesTheRun
  DEPENDS tessdb_client tessdb_history tessdb_node tessdb_sim_kernel)

# The library already has the target name tessdb_sim.
add_executable(tessdb_sim_program main.cpp)
set_target_properties(tessdb_sim_program PROPERTIES OUTPUT_NAME tessdb_sim)
target_link_libraries(tessdb_sim_program PRIVATE tessdb_sim CLI11::CLI11)
# It saves a twentieth of a seed's CPU time. A sanitizer replaces the allocator itself.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize=")
  pkg_check_modules(simulator_allocator REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(tessdb_sim_program PRIVATE PkgConfig::simulator_allocator)
endif()

if(TESSDB_BUILD_TESTS)
  if(CMAKE_BUILD_TYPE STREQUAL "Release")
    add_test(NAME sim_seeds COMMAND tessdb_sim_program --seed 1 --count 1000 --jobs ${seed_job_count})
    add_test(NAME sim_144_nodes COMMAND tessdb_sim_program --seed 1 --nodes 144 --workers 1)
    add_test(NAME sim_seeds_3_workers COMMAND tessdb_sim_program --seed 1 --count 100 --workers 3)
    add_test(NAME sim_seeds_slices COMMAND tessdb_sim_program --seed 1 --count 10 --slices)
    set_tests_properties(sim_144_nodes sim_seeds_3_workers sim_seeds_slices
                         PROPERTIES COST 300 LABELS simulation)
  else()
    add_test(NAME sim_seeds COMMAND tessdb_sim_program --seed 1 --count 50 --jobs ${seed_job_count})
  endif()
  add_test(NAME sim_site_seeds COMMAND tessdb_sim_program --sites --seed 1 --count 8 --jobs 1)
  set_tests_properties(sim_site_seeds PROPERTIES COST 100 LABELS simulation)
  set_tests_properties(sim_seeds PROPERTIES PROCESSORS ${seed_job_count} COST 400 LABELS simulation)
endif()
