find_package(absl REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
tessdb_add_component(transfer DEPENDS tessdb_client absl::strings absl::time ${CSV_LIBRARY})
# At -O2, GCC does not vectorize the hexadecimal conversions.
set_source_files_properties(value_text.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
