# OPS75: a power loss makes a successful import unfinished again

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** the next import of the file added no rows.
- **Cause:** the deletion of the records was not durable.
- **Fix:** the deletion waits for durability.
- **Cost:** one durable epoch for each 4,096 batches.
- **Test:** `test_successful_import_stays_finished_after_a_power_loss`. It fails without the fix.
