# MEMB8: a replica that is absent during a recovery cannot take over

- **Found by:** the membership tester (a model).
- **Symptom:** its group stayed offline when its peer died after the recovery.
- **Cause:** witnesses discarded their logs at a new generation, and a rejoin refused a disk that ends before the restart epoch.
- **Fix:** witnesses keep the records. Only a backfill reads those of an earlier generation, because it compares positions. The
  replica restores its whole disk, and applies the fetched records as a restore does, without the effects of lost epochs.
- **Twins:** `cluster stop` (tested), and a power loss (MEMB40).
- **Cost:** none on the request path.
- **Test:** `WitnessLogScenarioTest.NodeThatIsAbsentDuringARecoveryTakesOverAfterIt` and
  `NodeThatIsAbsentDuringACleanStopTakesOverAfterTheStart`.
