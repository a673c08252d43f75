find_package(absl REQUIRED)
tessdb_add_component(partition DEPENDS tessdb_storage absl::inlined_vector)
