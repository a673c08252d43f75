find_package(absl REQUIRED)
tessdb_add_component(migration DEPENDS absl::strings tessdb_membership tessdb_partition)
