# GW29: inserts starve an `UPDATE` of a range

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** beside 60 inserts a second, it failed with 40001 after 10 s.
- **Cause:** the gateway read and committed in two requests, and no attempt held a lock or a priority.
- **Fix:** after conflicts for 100 ms, the statement becomes a range write (DRV9), which locks its range.
- **Second fix:** a statement with a join or a function of a column needs its rows in the gateway. After the same 100 ms, it delays that
  gateway's other commits on the tables of its ranges, for up to four attempts and 1 s. See also GW132.
- **Remaining:** that attempt does not reach other gateways or the library: beside their inserts, the test's statement still
  times out. A block with such a statement still conflicts at its `COMMIT`. Both need a lock that the cluster holds between two
  requests. Ordering the statement before the inserts instead is not serializable, because a reader may have seen them without it.
- **Cost:** the gateway does not know the rows of a range write, so that waits for all `FOR UPDATE` locks of its table, for up to 1 s.
  A transaction with `FOR UPDATE` takes one more lock in the gateway for each table. Each commit reads one shared counter.
- **Test:** `test_inserts_do_not_starve_a_range_write`, and two tests in `tests/gateway/test_range_conflicts.py`, which fail without
  the second fix. `tests/known_issues/test_gateway_faults.py` shows the remainder.
