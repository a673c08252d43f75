find_package(absl REQUIRED)
tessdb_add_component(text DEPENDS tessdb_program absl::strings absl::time)

# At -O2, GCC does not vectorize the hexadecimal conversions.
set_source_files_properties(scalar_text.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
