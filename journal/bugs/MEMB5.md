# MEMB5: one hot row overflows the witness log at 85 MiB

- **Found by:** the membership tester (a model).
- **Symptom:** 200 MiB of writes to one row left a paused replica unable to take over, although the limit is 2 GiB.
- **Cause:** each partition had an equal share of the limit.
- **Fix:** `WitnessStore`, which sees all workers, limits the sum for each group and evicts the group's oldest piece.
- **Twins:** the primary's `catch_up_log_bytes` is divided too. Records that a disk or a witness lacks are now kept by the
  worker's sum (MEMB23, MEMB27); the rest only shortens a catch-up.
- **Cost:** none.
- **Test:** `WitnessLogScenarioTest.OnePartitionCanUseTheWholeLimit`.
