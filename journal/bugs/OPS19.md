# OPS19: a backup combines old rows with a restarted sequence

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after `truncate --restart-sequences` during a backup, all new values of the restored table repeated.
- **Cause:** the backup compared only schemas, which a truncation leaves equal.
- **Fix:** it also compares the sequences' IDs, and starts again.
- **Twins:** a drop followed by an equal `CREATE TABLE` changes that ID too.
- **Cost:** none.
- **Test:** `test_backup_notices_a_restart_of_a_sequence`. It fails with 0.3.0.
