# HIST9: both sides of a split between groups commit for a moment

- **Found by:** the history tester (a model).
- **Symptom:** both sides committed writes to different groups for 100 to 250 ms.
- **Cause:** a group contacted only its own ack set, so it noticed a split only through missing epochs.
- **Fix:** `SplitGuard`. A record commits only after a round trip to the leader that began after its execution, or else
  one to a data node of every other ack set. The rounds run beside the log batches. The commit LSN waits, and not only the
  reply, so no reader sees such a write either.
- **Twins:** backups relay a handoff and its decision before either is committed, and the home replied at once. That reply now
  needs a round that began after the request arrived.
- **Designs that were not built:** the arbitrator as the common process fails if it reaches both sides. The leader alone makes its
  control thread and its links a cause of stalls in all groups. All ack sets alone cost 22 probes for each round with 24 nodes.
- **Remainder, fixed in 0.6.0:** a split could cut off a replaced leader and a whole ack set before the replacing view had reached either, and both sides then committed.
  After a change of the leader, a commit now needs all live nodes, as for [LIN5](LIN5.md), until the new leader's watermark shows that every group has its view. That takes about four epochs.
  `SplitSideScenarioTest.GroupThatMissesTheChangeOfTheLeaderIsTheOnlyOneThatCommits` shows it.
- **Cost:** see [the costs of the fixes](../fix_costs.md).
- **Test:** `SplitGuardScenarioTest`. All six cases fail with the guard disabled.
