find_package(absl REQUIRED)
tessdb_add_component(partition TEST_SHARDS 3 DEPENDS tessdb_storage absl::inlined_vector)
