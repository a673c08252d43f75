tessdb_add_component(membership DEPENDS tessdb_durability tessdb_placement tessdb_protocol
                     TEST_DEPENDS tessdb_sim_kernel)
