# MEMB15: `declare-stopped --node 0` succeeds without an effect

- **Found by:** the membership tester (a model).
- **Symptom:** the command returned at once, and nothing committed.
- **Cause:** a quorum counted as the effect, and the data nodes had one from the start.
- **Fix:** the declaration holds until no group has the arbitrator as a witness.
- **Twins:** a declaration of nodes that the view does not list fails while the cluster waits for others.
- **Cost:** none.
- **Test:** `DeclarationTest.DeclarationOfTheArbitratorHoldsUntilItIsNoWitness`. The test that was first named passed without the fix.
