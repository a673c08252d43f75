# MEMB63: a recovery silently discards durable epochs after the live rack was erased

- **Found by:** the simulator, with `--takeover`: 2 of 3,000 seeds.
- **Symptom:** the live nodes restarted with empty disks, and the absent ones could not extend their logs. Without any
  declaration, the cluster recovered epoch 1.18, although epoch 1.136 was durable.
- **Cause:** a node writes a watermark file soon after its start. So every node of a group had a valid watermark, which the
  recovery took for proof that one of them knew the durable epoch.
- **Fix:** the view names each node's last live process. If that process has not used the node's disk, its watermark proves nothing.
  The cluster then waits for the current disks or for a declaration.
- **Cost:** 10 bytes in the view for each absent node.
- **Test:** `RackScenarioTest.WatermarksOfErasedDisksDoNotStartARecoveryFromAnOutdatedRack`.
