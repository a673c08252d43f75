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
- **Remainder, fixed:** a command that was killed while it waited for the deletion of its records to become durable had in fact
  succeeded, so its repetition added the rows again. That took 120 ms for each 4,096 batches. It now first writes a durable record
  that names an epoch 16 ahead, then deletes without waiting, and exits. A repetition that finds that record continues the run,
  unless the epoch is lost, because a recovery may then have undone the deletion. SIGHUP, SIGINT and SIGTERM are ignored after the summary.
- **Why a limit stays:** the manual says that importing a file again after a success adds its rows again. So the cluster must forget
  the run in some commit, and no commit is atomic with an exit code. What remains is SIGKILL or the end of the host in the
  round trips of that deletion, or together with a power loss of the cluster within those 16 epochs.
- **Test:** `tests/transfer/test_repeated_import.py`. Its first version failed with 0.3.0. The script of OPS10 shows the remainder.
