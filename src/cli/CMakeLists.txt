find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
tessdb_add_component(cli DEPENDS
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  tessdb_bench
  tessdb_client
  tessdb_config
  tessdb_gateway
  tessdb_placement
  tessdb_server
  tessdb_transfer
)

add_executable(tessdb main.cpp)
target_link_libraries(tessdb PRIVATE tessdb_cli)
target_compile_definitions(tessdb PRIVATE TESSDB_VERSION="${PROJECT_VERSION}")
# A sanitizer replaces the allocator itself.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize=")
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(tessdb PRIVATE PkgConfig::jemalloc)
endif()
