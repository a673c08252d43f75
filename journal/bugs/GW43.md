# GW43: an INSERT and a reference read need an offline group

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** 57P03 although the inserted row's group was online.
- **Cause:** the fix of GW13 adds earlier inserts to a dry run, which then met GW28.
- **Fix:** that of GW28.
- **Cost:** none.
- **Test:** `SqlTransactionTest.ReferenceReadDoesNotChooseTheHome`, which fails without the fix.
