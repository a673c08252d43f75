find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS context)
find_package(nlohmann_json REQUIRED)
find_library(PG_QUERY_LIBRARY pg_query REQUIRED)
tessdb_add_component(gateway DEPENDS
  ${PG_QUERY_LIBRARY}
  absl::strings
  absl::time
  Boost::context
  nlohmann_json::nlohmann_json
  tessdb_client
  tessdb_config
  tessdb_io
  tessdb_program
  tessdb_security
  tessdb_server
  tessdb_text
  TEST_DEPENDS tessdb_sim
)
