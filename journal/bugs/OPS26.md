# OPS26: empty disks silently return the cluster to a stale replica

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the cluster served 1 of 1,000 durable rows without a declaration.
- **Cause:** the recovery round accepted any number of voters without their state.
- **Fix:** they must not be a quorum.
- **Cost:** that state needs a declaration even if nothing was committed without the others.
- **Test:** `DeclarationTest.QuorumOfEmptyDisksNeedsADeclaration`.
- **Check:** the test fails with the fix disabled.
