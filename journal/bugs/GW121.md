# GW121: a named constraint takes the name of another table's index

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** `ADD CONSTRAINT` and `CREATE TABLE` succeeded where PostgreSQL gives 42P07.
- **Cause:** only `CREATE INDEX` compared an explicit name with those of other tables.
- **Fix:** both statements compare it. `ADD CONSTRAINT ... UNIQUE` also checks again after its build, as in GW67; no test covers that race.
- **Twins (read):** `CREATE TABLE` does not check again afterwards, and the name of its primary key is not compared.
- **Cost:** one more fetch of the catalog after `ADD CONSTRAINT ... UNIQUE`.
- **Test:** `test_constraint_does_not_take_the_index_name_of_another_table`. It fails without the fix.
