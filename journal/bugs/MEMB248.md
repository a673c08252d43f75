# MEMB248: a simulated recovery waits for a disk although all processes run

- **Found by:** `tessdb_sim --seed 4500060621` on 2f0f4773, one of 66,600 seeds. The run reports no loss or wrong answer.
- **Symptom:** groups of 3, with nodes 3 and 6 absent and the arbitrator as the witness. After the other nodes' disks are erased, view 40 promotes nodes 3 and 6, and they serve briefly.
  Then all nodes report "cluster recovery waits for a disk that knows the last durable epoch" until the run's timeout.
- **Cause:** the simulator. At 6.698 s the arbitrator began an exit with a stalled disk, and could not save its witness log. The primaries had trimmed those records, so nodes 3 and 6 could
  no longer reach the durable epoch. The run still erased all other disks, which destroyed the only copies. Waiting is then correct.
- **Fix:** after such an exit, `check_takeover` erases the peers of a node only if synced witness files cover it. `sim_takeover_gaps_total` counts the exceptions.
- **First attempt:** the exception applied to all groups, and lasted until the end of the run, so it could hide a real gap (found by a model's review).
  It now applies only to the groups of that witness. It ends once the files cover every absent replica for an epoch that closed after the process had ended.
- **Test:** the seed, with the product of 0.5.0 and the first attempt, and `InterruptedWitnessExitExcusesOnlyItsGroupUntilABackfill`. Seed 4600000685 had another cause: [RST8](RST8.md).
