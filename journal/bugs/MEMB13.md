# MEMB13: a node that cannot reach its witness is resumed and suspended again and again

- **Found by:** the membership tester (a model).
- **Symptom:** 8 readmissions in 14 s, each of which stalled the group.
- **Cause:** the admission tested only the control threads' links to live data nodes.
- **Fix:** it also tests the link to the arbitrator, if the group still needs that. A worker keeps probing a peer that left its
  ack set under suspicion, and the node is not admitted until that peer answers (`NodeReport::unconfirmed_links`).
- **Cost:** ten heartbeats a second from each such worker to a stopped node.
- **Test:** `ViewPlannerTest.AdmitsNoNodeWithoutALinkToTheWitnessingArbitrator` and
  `OfflineScenarioTest.WitnessStaysSuspendedWhileItsWorkerCannotReachTheLastReplica` failed before the fix.
