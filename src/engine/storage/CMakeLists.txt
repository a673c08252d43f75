find_package(absl REQUIRED)
tessdb_add_component(storage TEST_SHARDS 7 DEPENDS tessdb_records absl::btree absl::function_ref)
