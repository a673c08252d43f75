# LIN5: the sides of a split commit in turn

- **Found by:** the consistency tester (a model).
- **Symptom:** one node is paused, the racks split, and both reach the arbitrator. One side acknowledges 116 to 160 writes, and 0.5 s later the other takes over.
- **Cause:** while the arbitrator witnesses, both sides have a quorum, and the leader's receipt let its side commit before any view had decided the split. The fix of HIST22 covered only an ack set
  that lost a node while the arbitrator was already a witness. A random scenario of one split after pauses showed more ways: a promotion in the place of a leader that lacks a group, and
  a new leader on the other side. The history checker allows one takeover, so it reported none of them.
- **Fix:** in such a view, a commit needs the answers of all live nodes outside the offline groups. So nothing commits until a view has removed the other side. That side then has no live node,
  so it can neither lead nor have a promotion confirmed. This replaces `ReachabilityCheck`.
- **Not built:** planner rules that let the leader's side win once it may have committed. Each covered one way of losing the leader, and a leader's side without a quorum can still commit for a second.
  A leader and one node of each group do not suffice either, because the other side can suspend a leader that has a live peer there.
- **Cost:** while the arbitrator witnesses, a record commits after a round instead of a receipt; results needed that round already. A silent node then delays all groups until a view removes it,
  which takes 400 ms for a last replica. Other states are unchanged.
- **Test:** `SplitSideScenarioTest`. `AtMostOneSideCommits` draws its case from `TESSDB_SCENARIO_SEED`.
