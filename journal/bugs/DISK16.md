# DISK16: one partition with most of a node's data exceeds the bound on disk use

- **Found by:** the core tester (a model).
- **Symptom:** with 286 MiB of rows under one partition key, the directory reached 629 MiB, where the bound is 594 MiB.
- **Cause:** the old and the new checkpoint already took twice the data, and the log could grow by three eighths of the data besides.
- **Fix:** both limits on the log leave the largest partition out of the data size.
- **Remaining:** the first case peaks at 594 to 596 MiB, so it still fails narrowly. Its script is in `tests/known_issues`.
- **Cost:** slightly more frequent checkpoints under heavy writes: the term that grows with the data is a quarter smaller with four
  equal partitions, and vanishes with one large partition.
- **Test:** `LargePartitionTest.LogDoesNotGrowWithTheOnlyLargePartition`.
