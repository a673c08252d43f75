# OPS24: a drained rack cannot recover the cluster

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the advised declaration failed with `no quorum`.
- **Cause:** a recovery round needed one responding voter, and drained nodes do not vote.
- **Fix:** if all voters are declared, the receiver of the command chooses the view alone.
- **Cost:** none.
- **Test:** `DeclarationTest.DrainedRackRecoversWithoutAnyVoter`.
- **Check:** the test fails with the fix disabled.
