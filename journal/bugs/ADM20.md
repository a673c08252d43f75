# ADM20: a table that was being restored stopped all backups

- **Found by:** the tester of administration (a model).
- **Symptom:** `backup` and `archive` failed until an interrupted restore was resumed or its table dropped.
- **Cause:** the backup scanned the closed table.
- **Fix:** `backup` omits it with a message. An archive's backup has its rows so far, and a restore of that file omits it.
- **Rejected:** omitting it from the archive too. A point after the end of that restore would silently lack the earlier rows.
- **Cost:** none.
- **Test:** `test_backups_continue_beside_an_interrupted_restore`.
