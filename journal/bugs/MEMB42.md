# MEMB42: a peer that needs a copy never ends the only live node's wait for the arbitrator

- **Found by:** the tester of the core fixes (a model).
- **Symptom:** the copy never completed, and nothing was served. The fix of MEMB3 caused it.
- **Cause:** a copy needs commits, and the only live node could not drop the dead arbitrator.
- **Fix:** such a peer first becomes an absent voter. The view that drops the arbitrator then needs its vote, so no rollback of
  one disk hides that view.
- **Cost:** none.
- **Test:** `RackScenarioTest.EmptyPeerEndsTheWaitOfTheOnlyLiveNodeForTheArbitrator` failed before the fix.
