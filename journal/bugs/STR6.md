# STR6: witness logs fill the disks of the only whole group

- **Found by:** the tester of slow faults (a model).
- **Symptom:** all writes stopped for 9 s.
- **Cause:** the witness planner ignored free space, and the logs could take the space of the node's own files.
- **Fix:** a data node reserves space for its own files, and [logs move](../witness_disk_space.md) to witnesses with more room.
- **Tests:** `WitnessSpaceScenarioTest.LogsMoveFromTheOnlyWholeGroupToTheArbitrator`.
