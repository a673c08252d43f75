# MEMB131: a rack whose nodes stop in turn leaves the cluster waiting for an operator

- **Found by:** the core tester (a model), on real processes.
- **Symptom:** one rack was down. The nodes of the other crashed 0.5 s apart. When either rack restarted, the cluster reported `no quorum`, although the arbitrator had kept running.
- **Cause:** each sealed group left the quorum. With one group left, its two nodes were a quorum, so a recovery round could not rule out a view
  that the absent node had chosen with a rolled-back disk of the restarted one.
- **Fix:** while an online group has absent voters, the nodes of sealed groups vote too. A quorum without the arbitrator also needs all voters of more
  than half of the groups including those. The quorums are a subset of the earlier ones, so they still intersect.
  A declaration need not name those nodes, and `status` does not wait for them.
- **Cost:** if the arbitrator dies as a witness while half of the groups are offline, the others cannot replace it until it restarts or those groups' nodes do.
- **Tests:** `test_either_rack_serves_after_the_last_nodes_stop_in_turn` and `OverlapScenarioTest.EitherRackServesAfterTheLastNodesOfAllGroupsStopInTurn`. Both fail without the fix.
