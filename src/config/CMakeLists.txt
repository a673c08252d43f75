tessdb_add_component(config DEPENDS tessdb_common)
find_path(TOMLPLUSPLUS_INCLUDE_DIRECTORY toml++/toml.h REQUIRED)
target_include_directories(tessdb_config SYSTEM PRIVATE ${TOMLPLUSPLUS_INCLUDE_DIRECTORY})
