# STR2: a long rack outage fills the arbitrator's disk and stops service

- **Found by:** the tester of slow faults (a model).
- **Symptom:** no read or write was answered, while `status` said `serving: true`.
- **Cause:** the limit of a witness log followed the data size and ignored the free space.
- **Fix:** [the limit follows the free space](../witness_disk_space.md). `status` and two alerts report its use.
- **Twins:** the same on data nodes, [STR6](STR6.md).
- **Tests:** `WitnessSpaceScenarioTest`.
