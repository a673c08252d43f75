# OPS10: repeating a failed import duplicates rows with generated keys

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** an interrupted and repeated import left 12,288 duplicates.
- **Cause:** nothing recorded which rows were stored.
- **Fix:** each batch records its rows' hashes in the unlisted table `$import_log`, in its own transaction. The same file
  continues the unfinished run, after a scan has found those rows. Similar input needs `--resume` or `--restart`. A success
  deletes the records.
- **Twins:** tables without a primary key take the same path.
- **Failed attempt:** the first version continued any input with the same first 256 rows, and trusted the records. That
  omitted rows: see OPS40, OPS41, OPS42 and OPS46.
- **Cost:** such an import reads its file twice, scans the log, waits for one more durable epoch, and takes 8 bytes a row
  until it ends. The first one changes the schema version, also as a user with the role `write`. A repetition waits 2 s and
  scans the table.
- **Limit:** a command that is killed while it deletes its records has succeeded, so its repetition adds the rows again.
- **Test:** `tests/transfer/test_repeated_import.py`. Its first version failed with 0.3.0.
