pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
tessdb_add_component(durability
  DEPENDS tessdb_protocol PkgConfig::xxhash
  TEST_DEPENDS tessdb_sim_kernel)
