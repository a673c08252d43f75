# MEMB3: in one group, a drain and then a crash of the other node discard acknowledged commits

- **Found by:** the membership tester (a model).
- **Symptom:** the cluster started a recovery and lost over 100 commits, although the arbitrator ran and had them all.
- **Cause:** the only data voter could drop the arbitrator by itself. After its restart, the planner therefore distrusted the arbitrator's
  log: a rolled-back disk might have forgotten such a view.
- **Fix:** the only live node never drops the arbitrator, unless that is declared stopped. Every commit then reaches the arbitrator,
  whatever views a rollback hides, so its log is always used.
- **Twins:** the same two voters remained after an overflow or a declaration of the peer. The rule covers both.
- **Rejected:** letting the drained node vote misses those twins, and after a crash of the arbitrator even its restart would not end the
  wait. Dropping an arbitrator that refuses connections is unsafe, because a firewall refuses too.
- **Cost:** while one node is live in the whole cluster and the arbitrator is down, reads stop too, and writes stop at once instead of
  after `max_durable_lag`. Starting an arbitrator or a second node, or declaring the arbitrator stopped, ends the wait.
- **Test:** `RackScenarioTest.OnlyLiveNodeRestartsAfterTheDrainOfItsPeers` and
  `ViewPlannerTest.OnlyLiveNodeDropsTheArbitratorOnlyAfterADeclaration`. Both failed before the fix.
