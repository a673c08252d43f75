# TXN15, TXN23, TXN27: a large statement and its nested statements shared their state wrongly

- **Found by:** the tester of transactions (a model).
- **Symptoms:** a large `UPDATE` whose function wrote the same table committed duplicates in a `UNIQUE` column (TXN15). The retry of
  a nested statement crashed the gateway (TXN23). A block with two large statements got 40001 at every attempt (TXN27).
- **Causes:** an executor chose slices or steps before its arguments ran, and nested statements saw only finished writes. A nested
  statement freed slices that had no batch yet, although its caller had opened them. A nested statement with a call could not become
  large by itself, and the client's statement could not start again.
- **Fix:** a running write records its choice, and nested statements follow it; both execution paths assert that. A statement frees
  only slices that it has opened. A nested statement becomes large alone, and drops its own notices. One that cannot start again
  continues as a large one.
- **Twin:** without a handler, the large statement overwrote the function's write of the same row. That is 0A000 now, as for a small
  statement; PostgreSQL fails with 27000.
- **Rejected:** a test-only threshold for slices. A `WITH` query that inserts 2,049 rows makes any statement large instead.
- **Cost:** no request. The refusal above is by table, not by row.
- **Tests:** `tests/gateway/test_nested_slices.py` and `test_sliced_differential.py`.
