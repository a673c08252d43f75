# TXN18: a block waited for the locks of its own large statement

- **Found by:** the tester of transactions (a model).
- **Symptom:** 57014 without a competitor, for `SKIP LOCKED` after a large `UPDATE` or for a retry with leases.
- **Cause:** a request that takes leases waits for the slices that have written its rows, and a dry run names no slice owner.
- **Fix:** a request on a table that the transaction's slices have written takes no lease. Its slices lock those rows.
- **Cost:** none.
- **Test:** `test_block_locks_a_row_of_its_own_large_statement`.
