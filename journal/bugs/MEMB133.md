# MEMB133: a restarted arbitrator cannot prove that it acknowledged nothing (fixed)

- **Found by:** the simulator, with seed 870000874 on 5e181f6: 1 of 2,000 new seeds.
- **Symptom:** the monitor reports a needless cluster recovery. Node 1 crashed, the arbitrator crashed 50 µs after the view that made it the witness of that group,
  and the group's other node crashed before the next arbitrator had read its files.
- **Cause:** the arbitrator had installed that view, and left an empty tail in shared memory, which proves that it acknowledged nothing. It had released a log of the same
  group 6 ms earlier, and the files were still on its disk. `WitnessLog::restore_pieces` took a tail that precedes stored pieces for an outdated one, and dropped the proof.
- **Effect:** a real breach of P1, though not in that seed. There both replicas had lost their memory and no witness had the last commits, so the fixed cluster also recovers, after
  both nodes have tried their disks. If the first node is only paused, it has every commit, and the recovery discarded acknowledged ones.
- **Fix:** an empty tail of the current generation keeps its proof, as it already did without such files. The files hold only committed records, and the tail is still
  ignored until the process has installed its writer's view.
- **Twin:** the cause that was first suspected is real too. A worker that held one group's log had no `IdleMarker`, so it left no proof for another group whose witness it had become
  without its knowledge. The marker now has an entry for each group. The monitor does not model markers, so only the scenario detects this case.
- **Limits:** the proof still needs the arbitrator's host to keep running.
- **Cost:** each worker of the arbitrator rewrites a small file in shared memory when it gains or releases a group's log.
- **Tests:** `FilesOfAReleasedLogDoNotInvalidateAnEmptyTail` and `HolderOfOneLogProvesThatItAcknowledgedNothingOfAnotherGroup` in `ArbitratorLogScenarioTest`.
  Each ends in a cluster recovery without its fix. `test_seed_of_memb133_passes` runs the seed, which any change of the product makes a different run.
- **Remainder, fixed:** the tester of the fixes (a model) killed the arbitrator after it had removed its marker and before it had written all mirrors. A recovery discarded 8 to 13 acknowledged rows
  in 6 of 6 trials. The simulator cannot crash a process within a step. The worker now writes the mirrors first, and replaces the marker by a rename, so one proof always exists.
  `test_crash_of_a_new_witness_causes_no_cluster_recovery` failed 3 of 3 runs without that.
- **Why no fix exists for a restart of the host:** take two runs in which a rack pauses in epoch E, and the other rack and the arbitrator lose power a few milliseconds later. In the first, the arbitrator
  has acknowledged nothing. In the second, it has acknowledged one more commit of E, which no disk has yet. All that survives is the same in both, so the cluster acts the same.
  If it keeps the paused rack's commits of E, that epoch becomes `durable` in the second run without one of its commits, against P2. So it must discard E in both. That is the limit of [MEMB6](MEMB6.md), which the guarantees state.
  A sync before the first acknowledgement would tell the runs apart, at the cost of a sync in each failover. It only moves the second run by that sync, because E is then still not durable.
- **Why the directory is no proof:** only the directory outlives a restart of the host, and it may be an old copy. A copy from an idle time equals the directory of a process that acknowledged nothing.
  Trusting it would let a replica without the last commits take over, which is worse than a recovery. An exit with code 0 now writes a proof that it has from shared memory to the disk.
