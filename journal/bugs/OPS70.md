# OPS70: `--resume` continues an unrelated import

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** new rows were omitted, and the other import later added duplicates.
- **Cause:** `--resume` accepted the table's only run without any similarity.
- **Fix:** it is refused. The error for rejected rows advises `--resume` only if the run has stored rows.
- **Cost:** an input with another path and other first rows cannot resume a run.
- **Test:** `test_resume_refuses_an_unrelated_import`. It fails without the fix.
