# DISK15: a new witness with a full disk releases the intact logs

- **Found by:** the core tester (a model).
- **Symptom:** the former witnesses deleted the only copies, and the absent replica could not take over.
- **Cause:** a failed write dropped pieces (DISK6), which ended the backfill as complete.
- **Fix:** the backfill waits for the disk.
- **Twins:** a successor with a lower size limit (MEMB41).
- **Cost:** none.
- **Test:** `WitnessLogScenarioTest.NewWitnessWithAFullDiskDoesNotReleaseTheFormerOnes`.
