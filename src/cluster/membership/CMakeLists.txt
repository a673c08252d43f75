pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
tessdb_add_component(membership SIMULATED_TESTS TEST_SHARDS 4
                     DEPENDS tessdb_durability tessdb_placement tessdb_protocol PkgConfig::lz4
                             PkgConfig::xxhash
                     TEST_DEPENDS tessdb_sim_kernel)
