# DRV8: a SELECT by partition key fails above 131,072 rows

- **Found by:** the driver tester (a model).
- **Symptom:** 54000 instead of a scan.
- **Cause:** the prefix path had no fallback.
- **Fix:** the last access policy excludes prefixes, so an autocommit `SELECT` scans. The ranks of the paths are
  unchanged.
- **Twins:** enumerated partition keys, and reference tables (GW27).
- **Cost:** none.
- **Test:** `test_query_of_a_large_partition_key_falls_back_to_a_scan`, which fails with 0.3.0.
