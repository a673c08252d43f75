# ENG1: a reference table write that uses `row_version()` makes the copies diverge

- **Found by:** the engine tester (a model).
- **Symptom:** an acknowledged update reached 1 or 2 of 24 partitions.
- **Cause:** each partition evaluated the operation with the log position of its own copy.
- **Fix:** a program that uses the version of a reference row is dependent, so it is evaluated once, and it reads all
  reference tables in partition 0, as scans do. The server decides this, so it also holds for earlier clients. Copies
  that have already diverged are not repaired; write those rows again.
- **Twins:** ENG14. Generated values are parameters, so they are equal in all partitions.
- **Cost:** only such programs: a round trip to partition 0, which must be online.
- **Test:** `SchemaChangeTest.ReferenceRowHasOneVersionInAllPartitions`.
