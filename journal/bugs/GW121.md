# GW121: a named constraint takes the name of another table's index

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** `ADD CONSTRAINT` and `CREATE TABLE` succeeded where PostgreSQL gives 42P07.
- **Cause:** only `CREATE INDEX` compared an explicit name with those of other tables.
- **Fix:** both statements compare it. `ADD CONSTRAINT` checks again afterwards, as in GW67. `CREATE TABLE` sends its names with the change.
  The cluster refuses it if another table has one of them, and the gateway starts again.
- **Twins:** the name of a primary key was not compared, nor was a new name with those of primary keys and tables, nor that of
  a new table with those of indexes. A key or index could also take the name of its own table or of that table's primary key.
- **First attempt:** `CREATE TABLE` also checked afterwards, and dropped its table if that was still empty. Both names stayed if another session had
  inserted a row, and the drop could discard another session's change of the table.
- **Second attempt:** `CREATE TABLE` required the schema version that it had checked. A tester (a model) starved it with 8 sessions that repeated
  `TRUNCATE`: 5 of 6 statements took over 10 s. `test_table_creation_is_not_repeated_for_unrelated_schema_changes` covers that.
- **Cost:** one more fetch of the catalog after a statement that adds a unique key.
- **Test:** five tests in `tests/gateway/test_index_builds.py`, which fail without the fixes:
  `test_constraint_does_not_take_the_index_name_of_another_table`, `test_primary_keys_share_their_names_with_indexes_and_tables`,
  `test_key_does_not_take_the_name_of_its_table_or_primary_key`,
  `test_table_with_a_colliding_name_is_never_visible` and `test_concurrent_constraints_do_not_share_a_name`.
