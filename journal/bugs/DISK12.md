# DISK12: one failed disk keeps a restarted rack out forever

- **Found by:** the durability tester (a model).
- **Symptom:** all processes ran, but no view followed and all writes stopped.
- **Cause:** the verified voters were exactly a quorum, and one could not sync. The rule that does without such a disk ignored the
  synced acceptances of restarted voters.
- **Fix:** it counts them. The test for one rolled-back disk applies to them too. Not fixed: service still stops while the rack is
  away, because the remaining disks cannot make the view visible to every recovery round.
- **Cost:** none.
- **Test:** `VoterScenarioTest.RestartedRackRejoinsAlthoughAnotherDiskHasFailed`, for the disk of a node and of the arbitrator,
  failed before the fix.
