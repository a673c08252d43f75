# STR3: one slow disk makes all groups refuse writes

- **Found by:** the tester of slow faults (a model).
- **Symptom:** with syncs of 650 ms on a node with a healthy peer, all groups refused writes 3 to 6 times in 80 s.
- **Cause:** the durable lag reached its limit before the disk was excluded, and an exclusion ended without a backoff.
- **Fix:** [a disk that stays behind its peer's](../slow_machines.md#disks) is excluded, and returns after a backoff.
- **Twins:** the slow disk of a witness or a last replica.
- **Tests:** `SlowMachineScenarioTest`.
