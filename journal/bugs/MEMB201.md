# MEMB201: probes take an overloaded worker's time

- **Found by:** the developers (models). `OverloadScenarioTest.CompletesItsCapacityOnASlowNetwork` had 87,029 commits and needs 86,400, so unrelated changes failed it.
- **Cause:** a saturated leader missed the fixed 10 ms of nearly every split round, which then probed all other ack sets. Those 8,400 frames and 7,500 pings
  of clients were 4% of the workers' input. [HIST10](HIST10.md) had the same mistake in its rounds.
- **Fix:** the timeout is at least three times the mean duration of a round, which leaves 1,100 to 1,600 frames. A client sends four pings for each window instead of eight.
  What completes a round is unchanged.
- **Result:** 88,296 to 89,619 commits with eight seeds of the workload, and 89,903 to 91,728 on a fast network.
- **Cost:** while rounds take over 3.3 ms, a pause of the leader stalls other groups for up to 60 ms instead of 10 ms.
- **Failed attempts:** probing only the control thread while it answers gave 86,869, and probing it instead of the worker 86,330.
  Fewer pings alone gave 87,289, and the new timeout alone 87,584. An admission window of four or five round trips added under 350.
- **Test:** that scenario, which passed before too.
