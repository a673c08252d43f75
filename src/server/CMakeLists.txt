# The CMake packages of both libraries require programs and libraries that tessdb does not use.
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
find_library(CIVETWEB_LIBRARY civetweb REQUIRED)
tessdb_add_component(server DEPENDS tessdb_io tessdb_node PkgConfig::PROMETHEUS ${CIVETWEB_LIBRARY})
