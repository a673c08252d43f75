# OVL1: a group without CPU time makes all groups refuse writes

- **Found by:** the overload tester (a model). It repeats [STR12](STR12.md) on one machine.
- **Symptom:** with 2% of a core for both nodes of one group, 14 to 50% of the other groups' writes failed for `max_durable_lag`.
- **Cause:** the backlog of a worker had a constant lower bound, steps of aborted attempts and forwarded requests did not count, and a throttled worker looked idle.
  Its iterations took up to 600 ms, and an epoch needs about ten of them.
- **Fix:** [flow_control.md](../flow_control.md), which has the attempts and the costs.
- **Tests:** `FlowControlTest`, `SlowWorkersScenarioTest`, and the slow group's cases of `OfflinePlannerTest` and `EpochLeaderTest`.
