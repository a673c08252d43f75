# OPS22: a discarded epoch is reported as durable

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** `tessdb epoch` said `durable` for a row that was gone.
- **Cause:** the recovery started the same generation again; see OPS20.
- **Fix:** that of OPS20. OPS44 and OPS45 cover its remaining cases.
- **Cost:** see OPS20.
- **Test:** `DeclarationTest.NumbersOfDiscardedViewsAndGenerationsAreNotReused`.
- **Check:** the test fails with the fix disabled.
