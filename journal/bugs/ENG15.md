# ENG15: `expect_version` with `by_unique_key` accepts the version of another row

- **Found by:** the engine tester (a model).
- **Symptom:** after a unique value had moved to another partition, the old version was accepted for the new row.
- **Cause:** a version was a bare log position, which is unique only within a partition.
- **Fix:** programs and scans see the log position plus a 62-bit hash of the table ID and the partition key
  (`compute_visible_version`). Stored versions and read sets are unchanged.
- **Twins:** ENG16.
- **Cost:** one hash for each row whose version is used. A version that an application stored before the upgrade
  conflicts once.
- **Test:** `ExecutorTest.VersionByUniqueKeyIdentifiesTheRow`.
