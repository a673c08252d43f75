# MEMB122: a short pause releases the witnesses of an incomplete disk

- **Found by:** the tester of the fix of MEMB23 (a model).
- **Symptom:** a disk had skipped records and counted again, but its checkpoints had not ended. After a pause of either node, a crash
  of that node and the death of its peer, the group stayed offline.
- **Cause:** `WitnessPlanner::has_lagging_disk` looks at `has_complete_disk` only if the previous view had all nodes live.
- **Fix:** the node itself asks for witnesses from its first skipped record until a checkpoint has replaced it.
- **Twins:** it does so also while it is suspended.
- **Cost:** none.
- **Test:** `WitnessLogScenarioTest.WitnessesOfAnIncompleteDiskStayThroughAPause`.
