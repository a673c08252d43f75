find_library(ROARING_LIBRARY roaring REQUIRED)
tessdb_add_component(partition DEPENDS tessdb_storage ${ROARING_LIBRARY})
