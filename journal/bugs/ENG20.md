# ENG20: an optimistic transaction misses that `replace_tables` has moved the rows that it read

- **Found by:** the tester of the clients (a model).
- **Symptom:** it committed a value from the former table into the new one of the same name.
- **Cause:** a read set names tables by ID, and a source keeps its ID under the new name.
- **Fix:** the transaction records the ID of each name that it has read, compares them at each call, and fixes the
  schema version of its commit. Earlier libraries keep the bug.
- **Cost:** a commit that meets a schema change takes one more round trip.
- **Test:** `OptimisticTest.ConflictsIfTheTableThatItReadHasReplacedAnother`.
