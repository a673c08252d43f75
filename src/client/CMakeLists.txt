find_package(absl REQUIRED)
tessdb_add_component(client DEPENDS absl::btree tessdb_records tessdb_io tessdb_config)
add_library(tessdb::client ALIAS tessdb_client)
