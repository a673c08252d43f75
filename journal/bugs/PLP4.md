# PLP4: the result of a BEFORE trigger is ignored

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `RETURN OLD` did not keep a row, and a row whose deletion the trigger skipped was deleted.
- **Cause:** a scan of tokens decided between inlining the function and calling it after the write, which ignored its
  result.
- **Fix:** a write has `RowStage`s, which the executor and the compiler run once for each row before its step. A
  trigger is inlined only if its parsed body has just `IF` and assignments of `NEW`, without subqueries or calls. Any
  other is a stage that calls it, skips the row for null, and takes the fields that the body can change. Volatile
  values and generated columns are stages too, so no expression is evaluated twice. Every stored body now runs, also
  one from `CREATE OR REPLACE`.
- **Also considered:** calling every trigger. A timestamp or a version counter would then lose the pushdown of its
  `UPDATE`.
- **Cost:** an `UPDATE` or `DELETE` with a called trigger reads its rows first. That is one more request, except in a
  compiled program.
- **Test:** `test_before_triggers.py`, `test_random_writes_run_the_triggers_of_postgres`.
