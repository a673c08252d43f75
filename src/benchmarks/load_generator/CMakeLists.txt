find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
tessdb_add_component(load_generator
  DEPENDS tessdb_common CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)
