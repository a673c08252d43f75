# MEMB120: with one excluded disk, the loss of the arbitrator stops a cluster of one group (fixed for groups of 3)

- **Found by:** the tester of the fix of MEMB23 (a model).
- **Symptom:** in the view `[b1 2 3 w0]`, no node served after the arbitrator was killed. Before that fix, a group of three kept
  writing, and a group of two kept reading.
- **Cause:** the excluded disk makes the arbitrator a witness, so its loss needs a view. Without it, a quorum needs every node. Node 1 cannot
  sync its vote, and a recovery round of the arbitrator, node 1 and a rolled-back node 2 would have missed the view.
- **Fix:** a recovery round no longer relies on a restarted voter whose disk is excluded while the arbitrator witnesses for its group. Every round then
  finds a view that two other disks have synced, so the existing rule for stalled disks chooses it.
- **Loss that the first fix caused:** the round of all processes, and a declaration, still trusted node 1's disk. If nodes 2 and 3 restarted empty or were declared, node 1 was promoted
  from the arbitrator's old log, and durable rows were lost. The tester of the fix (a model) found it on real processes. `may_miss_chosen_view` now leaves that disk out too
  (`QuorumTest.RestartedVoterWithAnExcludedDiskDoesNotRuleOutAViewOfItsPeers`).
- **P1 and P5:** the quorums are unchanged, and node 1 still accepts the view in memory. Recovery rounds only need more responders.
- **Why not the ordinary quorum rule:** for one group it is the same rule. Nodes 2 and 3 cannot be a quorum, because node 1 and the arbitrator must be one for P1.
- **Cost:** if node 1 and another node restart in such a view, the cluster waits for the third.
- **Limit:** a group of two still waits for the arbitrator or the disk. It has one working disk, so no epoch can become durable, and only reads are at stake.
  If the view were chosen on that one disk, its rollback would let the arbitrator's outdated log promote a node without the later
  commits. Without the witness, node 1 cannot take over after a crash (MEMB23). A loss is worse than this wait.
- **Tests:** `tests/fault/test_excluded_disk.py` and `OverlapOfThreeScenarioTest.GroupWithAnExcludedDiskDropsItsStoppedWitness`, which fail without the fix.
  `tests/known_issues/test_excluded_disk_of_two.py` shows the limit.
