# OPS21: running clients keep a discarded view

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** an application committed nothing after the declaration.
- **Cause:** the new view had a lower number; see OPS20.
- **Fix:** that of OPS20.
- **Cost:** see OPS20.
- **Test:** `DeclarationTest.NumbersOfDiscardedViewsAndGenerationsAreNotReused`.
- **Check:** the test fails with the fix disabled.
