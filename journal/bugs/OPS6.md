# OPS6: `bench load` drops an application's table

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** a table that had replaced one of an earlier load was dropped.
- **Cause:** the row in `bench_dataset` counted as proof for every table name.
- **Fix:** the load marks each table by an annotation of its first column, and drops only marked ones. Table IDs would not
  survive a restore.
- **Twins:** `bench run` makes the same check.
- **Cost:** none.
- **Test:** `test_load_and_run_keep_a_table_that_replaced_one_of_theirs`. It fails with 0.3.0.
- **Limit:** an unmarked load of an earlier release is recognized by having all tables with their columns, so an exact copy
  among them counts as part of it. So does a table that copies the annotation.
