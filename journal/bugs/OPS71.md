# OPS71: `--resume` with other columns duplicates the stored rows

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** `--resume --on-conflict skip` succeeded and added every row again.
- **Cause:** the recorded hashes depend on the column list.
- **Fix:** `--resume` is refused if the hashes match neither the input's first rows nor the table. This covers
  reordered columns and `--on-conflict replace`.
- **Cost:** it is also refused if both the stored rows and over a quarter of the input's first rows have
  changed.
- **Test:** `test_resume_refuses_other_columns`. It fails without the fix.
