# ENG90: a prefix or range keeps its version although a recovery has discarded one of its writes

- **Found by:** a developer (a model), in the search of `journal/counter_scopes.md`. It was shown in a unit test, not on real processes.
- **Symptom:** an optimistic transaction or `expect_version` that spans a cluster recovery can accept a read of a lost row.
- **Cause:** such a version is that of the last write. A prepare of a surviving epoch can commit after a write of a lost one,
  and its replay gave it the same version again.
- **Fix:** that replay uses the position of the preceding epoch advance, which no write has had.
- **Cost:** the rows of such a prepare change their version in the recovery, which can cause one conflict. The generations of
  earlier releases replay as before, so that replicas stay identical.
- **Test:** `PartitionStateTest.RangeVersionChangesIfAWriteBeforeASurvivingOneIsLost`.
