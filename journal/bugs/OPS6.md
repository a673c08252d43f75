# OPS6: `bench load` drops an application's table

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** a table that had replaced one of an earlier load was dropped.
- **Cause:** the row in `bench_dataset` counted as proof for every table name.
- **Fix:** the load marks each table by an annotation of its first column, and drops only marked ones. Table IDs would not
  survive a restore.
- **Twins:** `bench run` makes the same check.
- **Cost:** none.
- **Test:** `test_load_and_run_keep_a_table_that_replaced_one_of_theirs`. It fails with 0.3.0.
- **Remainder, fixed:** a restore of one of the load's tables under the name of another copied the annotation, and an exact copy
  among the unmarked tables of a load by 0.3.0 counted as part of it. A table now needs the annotation and the load's columns.
  `bench load` refuses to drop unmarked tables, which `bench run` still accepts. Tests: the script of OPS6, and
  `test_load_keeps_a_renamed_copy_of_another_of_its_tables`.
