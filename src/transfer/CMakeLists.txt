find_package(absl REQUIRED)
tessdb_add_component(transfer DEPENDS absl::strings tessdb_client tessdb_gateway tessdb_migration tessdb_text)
