# ADM11: a damaged file of changes affects the points after the next backup

- **Found by:** the tester of administration (a model).
- **Symptom:** a transaction with `TRUNCATE` was open when a backup started. Damage to an earlier file then made all later points unrestorable.
- **Cause:** a backup had no staged table, so every restore read the changes from before the oldest staged table.
- **Fix:** an archive's backup has the rows of the staged tables, and the index lists them. A restore reads earlier files only if a
  selected table needs them, as in an archive of 0.5.0. A restore of the backup file alone omits those tables.
- **Remaining:** if a schema change restarts the backup, the next attempt omits staged tables, because a busy loader could fail every attempt.
  Such a table then needs the earlier files, but no other table does.
- **Cost:** the staged rows in the backup.
- **Test:** `test_damage_before_a_backup_does_not_affect_a_table_that_was_staged`.
