# HIST22: the sides of a split commit in turn

- **Found by:** the simulator, with seed 810006995 on 9577e09. It has not been tried on real processes.
- **Symptom:** one side committed 12 ms after the split, the other after 43 ms, and the first again after a promotion.
- **Cause:** while the arbitrator witnesses and reaches both sides, a side without any node of some group has a quorum. The leader,
  alone on its side, suspended its peers and committed with the arbitrator. That side cannot keep serving, so a later view promoted those peers.
- **Fix:** if the arbitrator was a witness, an ack set that has lost a data node commits nothing until a data node of every other online
  ack set has answered a probe. The rule is in `SplitGuard`, so it holds whichever proposer wins.
- **Not built:** a planner rule against that suspension. In its first 400 ms, neither the leader nor the arbitrator can tell that
  the leader's side lacks a group. So the wrong side may still win the first view, and then no side commits for about 0.7 s.
- **In 0.6.0:** the rule of [LIN5](LIN5.md) replaces this fix. The planner rule exists too, because the replies of the proposer's own round do show a missing group: it withholds such a view until it
  can promote or seal there, for at most 800 ms. `SplitSideScenarioTest.CompleteSideWinsTheFirstViewAlthoughItProposesLater` tests it. The arbitrator reaches both sides, so its own proposal can still favor the wrong one.
- **Bug of the first fix:** a primary that needs no rounds did not retry its commit when the last answer arrived, and could stall for good. Another fixer (a model) found it with the simulator.
  `ReducedAckSetCommitsAsSoonAsTheOtherAckSetsReply` failed until that was fixed.
- **Cost:** one round trip in a failover that starts while the arbitrator witnesses. If another whole ack set is silent then, the failover
  waits for its promotion or seal.
- **Test:** `OverlapScenarioTest.SideWithoutAWholeGroupDoesNotCommitBetweenCommitsOfTheOther`, which fails without the fix.
- **Remainder of the planner rule, fixed:** with groups of 3, that test failed for 4 of 24 seeds. A second proposer of the incomplete side kept outbidding the complete side, although
  its own view was withheld too. Such a node now waits for `control_timeout` while a peer that it reaches has its promise. None of 60 seeds fails.
