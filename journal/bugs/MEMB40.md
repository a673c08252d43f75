# MEMB40: a power loss leaves a gap in the witness log

- **Found by:** the tester of the core fixes (a model).
- **Symptom:** a replica that was absent during a power loss could not take over afterwards.
- **Cause:** the witnesses had their newest records only in memory, and the recovered primary had an empty log buffer.
- **Fix:** the primary keeps the end of the log that it replays, and the witnesses backfill from it. A replica that starts a
  checkpoint tells the witnesses to write their records, so that the replay reaches their files.
- **Twins:** **Still open:** the checkpoint does not wait for that write, so a witness disk that stalls through a whole
  checkpoint before the power loss leaves a gap. So does the loss of the primary before the backfill after the recovery has
  ended.
- **Cost:** up to 12 MiB of memory for each partition after a recovery with an absent replica.
- **Test:** `WitnessLogScenarioTest.NodeThatIsAbsentDuringAPowerLossTakesOverAfterIt`.
