find_package(absl REQUIRED)
tessdb_add_component(storage DEPENDS tessdb_program absl::btree absl::function_ref)
