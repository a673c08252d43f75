find_package(CLI11 REQUIRED)
tessdb_add_component(sim DEPENDS tessdb_client tessdb_history tessdb_node tessdb_sim_kernel)

# The library already has the target name tessdb_sim.
add_executable(tessdb_sim_program main.cpp)
set_target_properties(tessdb_sim_program PROPERTIES OUTPUT_NAME tessdb_sim)
target_link_libraries(tessdb_sim_program PRIVATE tessdb_sim CLI11::CLI11)
