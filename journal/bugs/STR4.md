# STR4: a slow disk of one last replica makes all groups refuse writes

- **Found by:** the tester of slow faults (a model).
- **Symptom:** with syncs of 1.9 s, the other groups refused writes in some runs: one of seven on a busy host.
- **Cause:** the group stays online if over a quarter of the groups have slow disks. One sync of 40 ms made a disk count as slow for 5 s, so any other busy group prevented the seal.
  That was found by reading; the scenario reproduces it, but the failing run's logs were not kept.
- **Fix:** only groups whose closed epoch lags by a fifth of `max_durable_lag` count.
- **Not covered:** a whole group whose disks are all that slow.
- **Cost:** none.
- **Test:** `SlowGroupScenarioTest.SlowLastDiskGoesOfflineWhileOtherDisksAreSlightlySlow`.
