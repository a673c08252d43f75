# DISK6: one failed write makes a witness delete its log

- **Found by:** the durability tester (a model).
- **Symptom:** after the arbitrator's disk was full for 1 s, the paused rack could not take over.
- **Cause:** `LogArchive` dropped all written pieces after a failed write, and the older ones after a failed read.
- **Fix:** a failed write is retried from memory. A failed read gets no answer, so the reader asks again or elsewhere. Only a
  damaged piece is reported as missing.
- **Twins:** the stall of MEMB18, and the backfill of DISK15.
- **Cost:** witness files no longer make room for the node's own log on a full disk; a view replaces that witness instead.
- **Test:** `WitnessLogScenarioTest.LogSurvivesAFullDiskOfEveryPossibleWitness` and `LogSurvivesFailedReadsOfEveryWitness`.
