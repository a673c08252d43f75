# The CMake package of this library requires programs and libraries that tessdb does not use.
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
tessdb_add_component(server
  DEPENDS tessdb_client tessdb_io tessdb_node PkgConfig::PROMETHEUS microhttpd)
