# GW31: a node's return makes a staged TRUNCATE fail as "written concurrently"

- **Found by:** the tester of the clients (a model).
- **Symptom:** `COMMIT` failed with 40001 without another session.
- **Cause:** installing a snapshot counted as a write of each table.
- **Fix:** the snapshot header has the schema version of each table's last write.
- **Cost:** 8 bytes for each table in the header.
- **Test:** `SchemaChangeTest.CopyOfAPartitionIsNotAWrite`.
