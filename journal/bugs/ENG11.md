# ENG11: a buffered write that is never read causes conflicts

- **Found by:** the engine tester (a model).
- **Symptom:** 20 of 20 commits conflicted if the key was a `varchar(n)`.
- **Cause:** a read of a rounded or trimmed key counted as one of the whole table.
- **Fix:** constants are compared as their columns store them, which also covers decimals, doubles and keys given by
  `set`. Only two writes that can both change unique keys depend on each other regardless of their rows.
- **Twin:** a read by a unique key, a range or a computed key validated all buffered writes of its table. They are still evaluated,
  but marked so that their rows enter the read set only if the read selects them. A write stays in it only if its stored row can
  decide whether the read selects it, so the read depends on it. An upsert or update whose constant differs from that of the read
  does not. Tests: `BufferedWriteConflictsOnlyIfItsRowIsRead`, `BufferedWriteWhoseValueAReadExcludesCausesNoConflict`
  and `ConflictsIfABufferedWriteWouldNowMatchAnEarlierRead`; the differential test now buffers writes before a concurrent commit.
- **Cost:** none in the servers.
- **Test:** `OptimisticTest.UnreadWriteWithANormalizedKeyCausesNoConflict`.
