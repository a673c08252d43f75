find_package(nlohmann_json REQUIRED)
tessdb_add_component(history DEPENDS tessdb_common nlohmann_json::nlohmann_json)
