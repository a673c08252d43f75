tessdb_add_component(client DEPENDS tessdb_program tessdb_io tessdb_config)
add_library(tessdb::client ALIAS tessdb_client)
