# GEO13: a repeated `standby create` converts a complete standby again

- **Found by:** the sites tester (a model).
- **Cause:** it compared the standby's nodes with those of the configuration file, which does not describe the retired nodes of a former primary. So it planned a new placement and pairing.
- **Fix:** only the remaining processes are compared.
- **Cost:** none.
- **Test:** `test_repeated_create_keeps_a_former_primary_that_has_replaced_a_node`.
