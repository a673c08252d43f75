# MEMB133: a recovery although the restarted arbitrator may have the group's log (open)

- **Found by:** the simulator, with seed 870000874 on 5e181f6: 1 of 2,000 new seeds. It has not been tried on real processes.
- **Symptom:** the monitor reports a needless cluster recovery. Node 1 crashed, and the arbitrator crashed 50 µs after the view that made it the witness of that group.
  It restarted, and 50 ms later the group's other node crashed too. Both replicas had then lost their memory.
- **Suspected cause:** the arbitrator's worker had not installed that view, so it left no tail for the group. It held another group's log, so it had no `IdleMarker` either.
  Whether its successor had reached the primary, or the monitor expects too much, has not been established.
- **Attempts:** none; it was found last. A marker for each group instead of each worker may fix it.
- **Test:** `test_failed_seed_passes`. Any change of the product makes the seed a different run.
