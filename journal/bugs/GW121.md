# GW121: a named constraint takes the name of another table's index

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** `ADD CONSTRAINT` and `CREATE TABLE` succeeded where PostgreSQL gives 42P07.
- **Cause:** only `CREATE INDEX` compared an explicit name with those of other tables.
- **Fix:** both statements compare it, and check again afterwards, as in GW67. After a collision, `CREATE TABLE` drops its table if
  that is still empty, and starts again.
- **Twins:** the name of a primary key was not compared, nor was a new name with those of primary keys and tables, nor that of
  a new table with those of indexes. A key or index could also take the name of its own table or of that table's primary key.
- **Not covered:** both names stay if another session inserts into a colliding table before that check, or if a table is created
  at the same time as an index with the table's own name. The drop after a collision checks the table's name and that it is
  empty, not its definition. So it also discards what another session has added to that definition since the creation, or an
  empty table that has replaced it. This is from reading the code, and was not reproduced. A check in the gateway would leave a
  window of one round trip; closing it needs a drop that the cluster makes conditional on the definition.
- **Cost:** one more fetch of the catalog after a statement that adds a unique key or names a primary key.
- **Test:** four tests in `tests/gateway/test_index_builds.py`, which fail without the fixes:
  `test_constraint_does_not_take_the_index_name_of_another_table`, `test_primary_keys_share_their_names_with_indexes_and_tables`,
  `test_key_does_not_take_the_name_of_its_table_or_primary_key`
  and `test_concurrent_constraints_do_not_share_a_name`.
