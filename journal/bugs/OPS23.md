# OPS23: a drained node of the only group cannot be declared

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after a drain and a stop, the advised declaration had no effect.
- **Cause:** the recovery round needed every process, and the declaration exempted only voters.
- **Fix:** a declared data node is no longer expected to answer.
- **Cost:** none.
- **Test:** `DeclarationTest.DrainedNodeOfTheOnlyGroupCanBeDeclared`.
- **Twin:** with the arbitrator down too, the advice named only the arbitrator, and a named node was skipped unless it was
  already awaited (`DeclarationTest.AdviceIncludesTheNodesThatTheNextStepAwaits`).
- **Check:** the test fails with the fix disabled.
