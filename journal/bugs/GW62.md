# GW62: `ROLLBACK TO` conflicts after a shift of unique values

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** 40001 at every retry, without another session.
- **Cause:** a dry run repeated one row of an `UPDATE` without the later row of that statement that releases its value.
- **Fix:** a selected step brings along all unique updates of its statement. That also covers the partial dry runs of long transactions.
- **Cost:** such a dry run is larger.
- **Test:** `test_savepoint_after_a_shift_of_unique_values`.
