# DOC1: a group stays in the state "sealing", and a recovery discards commits

- **Found by:** the independent fault check, run by the history tester (a model).
- **Symptom:** 4 recoveries in 26 minutes lost 273 to 1,566 commits, although the group had its disks and witnesses.
- **Cause:** several faults kept a seal from completing: MEMB16, MEMB19 and OPS32. A group also could not be sealed again until its
  return was durable, because the view had room for one seal, and a recovery could still need the first.
- **Fix:** the view keeps `earlier_seals`. The new copy ends at the earlier seal or after the return, and reaches back to the start of
  the earlier copy, which its holder supplies. A recovery takes the seal that covers its restart epoch.
- **No fix without permanent witnesses:** both replicas crash within the milliseconds in which the first witnesses backfill.
  In run 1 they acknowledged a write just before the first crash; in run 2 it was never sent. No other process, and no disk, differs.
- **Cost:** none without that fault.
- **Test:** `OfflineScenarioTest.GroupGoesOfflineAgainBeforeItsReturnIsDurable` and `RecoveryReturnsToTheEarlierSeal`,
  and `test_last_replica_stops_just_after_its_return` on real processes.
