# DISK1: a checkpoint never ends under inserts of ascending keys

- **Found by:** the durability tester (a model).
- **Symptom:** a queue of 2 MiB that took 10 MiB/s of inserts grew its data directory to 483 MiB in 30 s, where the bound is 150 MiB.
- **Cause:** a cursor over an ordered table had no end key, so inserts above the checkpoint rate kept it from the end. The rate never
  rose, because the required progress is a fraction of the current size, which the scanned bytes had long passed.
- **Fix:** `OrderedIndex::visit_rows` fixes the cursor's end at its first visit. A later row is in the log as a whole, so this equals
  reading the rest of the key range at that moment. Inserts in the middle of the range can still run ahead of the cursor, so a
  checkpoint that has outgrown its initial size by an eighth and one write runs at the highest rate.
- **Twins:** the streamed copy, the digest, scans, index builds and row expiry use the same cursor, and get the end key too. A copy
  followed a prefix in the middle of the range that grew faster than the copy rate. Once it has outgrown its estimate, it now also sends
  twice as many bytes as the log, which bounds the inserts. Rows cannot be skipped by their version,
  because the replay of an update may need the row.
- **Cost:** one more descent of the tree for each table and cursor. Such a copy exceeds `max_copy_bytes_per_second`.
- **Tests:** `RowStoreTest.CursorsEndAlthoughRowsAreAppendedFasterThanTheyAreRead` and
  `WorkerDurabilityTest.CheckpointOvertakesInsertsAheadOfItsCursor`; for the copy, `tests/fault/test_growing_prefix.py`.
- **No remainder (read, not run):** row expiry and scans still follow a prefix in the middle of the range, but only while that one prefix grows faster
  than their own limits for a partition, 128,000 rows/s and `scan_bytes_per_second`. They could not keep up with such a rate in any key order.
  Digests and index builds have no rate limit.
