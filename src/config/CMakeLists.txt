tessdb_add_component(config DEPENDS tessdb_common)
# Header-only use keeps toml++ out of the client library's link dependencies.
find_path(TOMLPLUSPLUS_INCLUDE_DIRECTORY toml++/toml.h REQUIRED)
target_include_directories(tessdb_config SYSTEM PRIVATE ${TOMLPLUSPLUS_INCLUDE_DIRECTORY})
# NDEBUG: toml++ 3.3 has assertions that malformed input can violate.
target_compile_definitions(tessdb_config PRIVATE TOML_HEADER_ONLY=1 TOML_EXCEPTIONS=0 NDEBUG)
