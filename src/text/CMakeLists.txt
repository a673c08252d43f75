find_package(absl REQUIRED)
tessdb_add_component(text DEPENDS tessdb_program absl::strings absl::time)
