# SLOW3: a node that loses half of its core keeps its primaries

- **Found by:** the scale tester (a model), as a lead on the promise of this name.
- **Symptom:** the primaries stayed for 16 and 35 s, against the documented 3 to 6 s.
- **Cause:** only the time that a worker lost within an iteration counted, not a late wake-up.
- **Fix:** a second rule uses the thread's run-queue time and its core's steal time; see [slow_machine_blame.md](../slow_machine_blame.md#a-host-that-withholds-cpu-time).
  Witness logs and the leadership of a last replica now avoid such a node too.
- **Cost:** one more message for each peer and second.
- **Tests:** `CpuWaitDetectorTest.*` and `ThreadUsageTest.CountsLateWakeUpsAndTheStealTimeOfItsOwnCore`.
