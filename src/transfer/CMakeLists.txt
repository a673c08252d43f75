find_package(absl REQUIRED)
tessdb_add_component(transfer DEPENDS tessdb_client tessdb_migration tessdb_text)

# At -O2, GCC does not vectorize the hexadecimal conversions.
set_source_files_properties(value_text.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
