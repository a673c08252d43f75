find_package(absl REQUIRED)
tessdb_add_component(program DEPENDS tessdb_protocol absl::function_ref absl::inlined_vector)
