find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
tessdb_add_component(history DEPENDS tessdb_client tessdb_sim_kernel nlohmann_json::nlohmann_json)

# The library already has the target name tessdb_history.
add_executable(tessdb_history_program main.cpp)
set_target_properties(tessdb_history_program PROPERTIES OUTPUT_NAME tessdb_history)
target_link_libraries(tessdb_history_program PRIVATE tessdb_history CLI11::CLI11)
