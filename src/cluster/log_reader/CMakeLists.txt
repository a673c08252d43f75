tessdb_add_component(log_reader DEPENDS tessdb_durability tessdb_security
                     TEST_DEPENDS tessdb_sim_kernel tessdb_transaction)
