# OPS10: repeating a failed import duplicates rows with generated keys

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** an interrupted and repeated import left 12,288 duplicates.
- **Cause:** nothing recorded which rows were stored.
- **Fix:** each batch records its rows' hashes in the unlisted table `$import_log`, in its own transaction. An input that
  begins with the first stored rows of an unfinished run continues that run. Hashes of rows, unlike a digest of the file,
  also work for pipes and corrected files. A success deletes the records.
- **Twins:** tables without a primary key take the same path.
- **Cost:** such an import adds a scan, a wait for one durable epoch, and 8 bytes a row until it ends. The first one changes
  the schema version, also as a user with the role `write`.
- **Test:** `tests/transfer/test_repeated_import.py`. It fails with 0.3.0.
- **Limit:** a command that is killed after it has begun to delete its records, or a file whose first 256 stored rows were
  edited, still leads to duplicates.
