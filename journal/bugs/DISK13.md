# DISK13: repeated pauses cancel every checkpoint, and the log grows without a bound

- **Found by:** the core tester (a model).
- **Symptom:** a node that paused for 300 ms every 2.5 s completed no checkpoint of 6 s, and exceeded the bound of DUR13.
- **Cause:** a deposed primary cancels a checkpoint that may show revoked records. Each new attempt derived its required progress from
  the log since its own start, so it ran at the same low rate.
- **Fix:** the required progress counts the log since the first attempt, so each repetition is faster, up to the highest rate.
- **Cost:** a repeated checkpoint uses more of the disk's bandwidth.
- **Test:** `WorkerDurabilityTest.CompletesACheckpointThatIsCancelledRepeatedly`.
