# GW120: a range writer that owns a row lock deadlocks with its waiter

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** a transaction that updates 33,000 rows gets 40001 after 1 s. PostgreSQL commits it; 0.3.0 refuses it with 54000.
- **Cause:** `submit_request` waited for the holders of the table lock while it kept its own row locks, for which one of them waited.
- **Fix:** the lock table records what each session waits for. A session that needs a table lock takes it at once from a holder that
  waits for it, directly or through others. That holder keeps its row locks, so it fails only if the range has changed its rows.
- **Twin:** a range writer had the table lock and waited for a row whose owner then needed that table lock.
- **Cost:** two more mutex operations for each wait. A waiter for a table lock searches for a cycle every 20 ms.
- **Test:** `test_range_writer_keeps_its_row_lock` and `test_owner_of_a_row_that_a_range_writer_awaits_can_lock_its_table` in
  `tests/gateway/test_row_locks.py`. Both fail without the fix.
