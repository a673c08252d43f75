# CHK41: a table from `--tables` refused all writes if its constraint named a missing enum

- **Found by:** the tester of the fixes (a model). It was a regression of the fix of [ADM2](ADM2.md).
- **Symptom:** the restore printed nothing, and every insert failed with 0A000.
- **Cause:** it checked the function of a trigger and the table of a foreign key, but not the types in an addition's text.
- **Fix:** it omits and names such an addition, and names the missing sequence of a default.
- **Rejected:** omitting it for every unknown type name, because a wrong guess would drop a valid constraint. So in a backup of selected
  tables, a type is recognized only if it is qualified or a column has it.
- **Cost:** none.
- **Test:** `test_missing_type_and_sequence_are_reported`.
