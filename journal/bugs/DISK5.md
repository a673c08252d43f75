# DISK5: a group commits with unsafe witnesses, and the commits are lost

- **Found by:** the simulator (seed 600166209), and on real processes by the durability tester (a model).
- **Symptom:** the view `1 s2 w5 | offline s4 | 5 s6 w1` acknowledged commits that only nodes 1 and 5 had.
- **Cause:** the planner ranked witnesses, and took the first candidate if none was safe. Such a plan seemed to have no quorum,
  but a later proposer had to adopt it.
- **Fix:** safety is a property of the view alone (`are_ack_sets_safe`), and `ViewDraft::take_proposal` asserts it. The last candidate is
  always the arbitrator, even if it does not run. The new `View::lost_nodes` lists the only absent nodes, beside drained ones, that do not count.
- **Twins, all fixed:** a node whose port refused connections did not count, although it can return with its disk. The first view after a
  recovery had no witnesses. One group dropped a failed arbitrator. An overflow removed a silent node's vote, and with it its protection.
- **Cost:** commits wait in these states until the arbitrator or a whole group runs, or the operator declares processes stopped.
  An arbitrator that is named while it is unreachable gets no absent voters, so its restart ends the wait. The view has one more field.
- **Test:** `RackScenarioTest.CrashOfTheLastWitnessDoesNotLeaveTheCommitsOnOneRack` has the sequence of the seed. It,
  `ViewPlannerTest.NamesASilentArbitratorIfTheLastSafeWitnessStops` and `ViewInvariantsTest.HoldForRandomFacts` failed before the fix.
  Since MEMB62, the drain in that scenario already names the arbitrator, so only the two unit tests reach the seed's last step.
