# RES80: the limit on the rows of a broadcast write in one worker was not enforced

- **Found by:** the tester of the clients (a model).
- **Symptom:** an `UPDATE` committed 700,000 rows in each worker, stalled other writes for seconds and got healthy nodes suspended.
- **Cause:** `PrepareBudget` checked a row count that no participant set.
- **Fix:** each broadcast prepare records its rows. The limit grows with the partitions that a worker has taken over, so a
  statement that fits a whole group also fits its last replica.
- **Twins:** none; the other fields of the budget are set.
- **Cost:** statements above the documented limit now fail.
- **Test:** `test_range_write_limit.py` and `PrepareBudgetTest`.
