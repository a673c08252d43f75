# OPS20: a declared process that returns replaces the cluster's view

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the cluster adopted the discarded history, and lost 1,000 durable rows.
- **Cause:** the recovery after a declaration reused the view numbers and generations of that history.
- **Fix:** if the voters that do not answer are a quorum, the next view skips 100,000 numbers, and a recovery 100
  generations, which count as lost.
- **Twins:** OPS21 and OPS22.
- **Cost:** 1.2 KB in the view for each such recovery. A row version has 24 bits for the term, which about 160 such
  declarations use up.
- **Test:** `DeclarationTest.NumbersOfDiscardedViewsAndGenerationsAreNotReused`.
- **Open:** OPS44, if the remaining nodes have kept their memory, and OPS45, after two opposite declarations.
- **Check:** the test fails with the fix disabled.
