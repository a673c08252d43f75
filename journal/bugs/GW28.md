# GW28: a transaction that ends with a reference read needs an offline group

- **Found by:** the client tester (a model).
- **Symptom:** it failed although its other rows were online.
- **Cause:** the last step chose the home of a dry run, which for a reference table is one fixed partition.
- **Fix:** the last step on another table chooses it.
- **Twins:** commits choose among their writes.
- **Cost:** none.
- **Test:** `SqlTransactionTest.ReferenceReadDoesNotChooseTheHome`, which fails without the fix.
