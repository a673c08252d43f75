# GW29: inserts starve an `UPDATE` of a range (fixed)

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** beside 60 inserts a second, it failed with 40001 after 10 s.
- **Cause:** the gateway read and committed in two requests, and no attempt held a lock or a priority.
- **Fix:** after conflicts for 100 ms, the statement becomes a range write (DRV9), which locks its range.
- **Second fix, in 0.4.0:** a statement with a join or a function of a column needs its rows in the gateway. It delayed that
  gateway's other commits on its tables. Other gateways and the library still starved it, and so did they any transaction block.
- **Third fix:** [leases in the cluster](../leases.md), which replace the second one. Ordering the statement before the inserts instead
  is not serializable, because a reader may have seen them without it.
- **Cost:** the gateway does not know the rows of a range write, so that waits for all `FOR UPDATE` locks of its table, for up to 1 s.
  A transaction with `FOR UPDATE` takes one more lock in the gateway for each table.
- **Test:** `test_inserts_do_not_starve_a_range_write`, `tests/gateway/test_range_conflicts.py` and `tests/gateway/test_starvation.py`.
