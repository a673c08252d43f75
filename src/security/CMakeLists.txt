find_package(OpenSSL 3.0 REQUIRED)
find_package(absl REQUIRED)
tessdb_add_component(security DEPENDS tessdb_protocol OpenSSL::SSL absl::strings)
