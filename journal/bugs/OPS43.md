# OPS43: a backup by the commands of 0.3.0 cannot be restored

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** `restore` failed with `table '$import_log' was dropped during the restore`.
- **Cause:** that release saves the table of OPS10, which lists of tables now omit.
- **Fix:** `restore` skips the table and its rows.
- **Cost:** none.
- **Test:** `tests/transfer/test_repeated_import.py`, `test_restore_omits_the_import_log_of_a_backup_by_release_0_3_0`. The
  command of 0.3.0 wrote its backup from a current cluster.
