# DISK12: one failed disk keeps a restarted rack out forever

- **Found by:** the durability tester (a model).
- **Symptom:** all processes ran, but no view followed and all writes stopped.
- **Cause:** the verified voters were exactly a quorum, and one could not sync. The rule that does without such a disk ignored the
  synced acceptances of restarted voters.
- **Fix:** it counts them. The test for one rolled-back disk applies to them too.
- **No fix while the rack is away:** rack A and the arbitrator are exactly a quorum, and the arbitrator cannot sync. Suppose that its
  vote in memory counted. In run 1 it votes for A, which commits; in run 2 it does not vote. It then loses power, A is cut off,
  and B returns. B and the arbitrator have the same state in both runs, and no later round can tell whether A's view exists. So the
  view waits. `tessdb status` names the disk, and starting the rack ends the wait (`StatusNamesTheDiskThatBlocksTheFailoverOfARack`).
- **Cost:** none.
- **Test:** `VoterScenarioTest.RestartedRackRejoinsAlthoughAnotherDiskHasFailed`, for the disk of a node and of the arbitrator,
  failed before the fix.
