# GW120: a range writer that owns a row lock deadlocks with its waiter

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** a transaction that updates 33,000 rows gets 40001 after 1 s. PostgreSQL commits it; 0.3.0 refuses it with 54000.
- **Cause (read):** `submit_request` waits for the holders of the table lock while it keeps its own row locks, for which one of them waits.
- **Status:** open; the remainder of GW100. No fix was attempted, because it changes the lock order.
- **Test:** `test_range_writer_keeps_its_row_lock` in `tests/known_issues/test_gateway_faults.py`, expected to fail.
