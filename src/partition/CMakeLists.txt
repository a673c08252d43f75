find_package(absl REQUIRED)
find_library(ROARING_LIBRARY roaring REQUIRED)
tessdb_add_component(partition DEPENDS tessdb_storage absl::inlined_vector ${ROARING_LIBRARY})
