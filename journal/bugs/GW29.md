# GW29: inserts starve an `UPDATE` of a range

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** beside 60 inserts a second, it failed with 40001 after 10 s.
- **Cause:** the gateway read and committed in two requests, and no attempt held a lock or a priority.
- **Fix:** after conflicts for 100 ms, the statement becomes a range write (DRV9), which locks its range.
- **Remaining:** a statement with a join or a function of a column still needs its rows in the gateway, and so does one whose result is
  used before the commit. It stays optimistic, because the cluster holds no lock between two requests.
- **Cost:** the gateway does not know the rows of a range write, so that waits for all `FOR UPDATE` locks of its table, for up to 1 s.
  A transaction with `FOR UPDATE` takes one more lock in the gateway for each table.
- **Test:** `test_inserts_do_not_starve_a_range_write`. `tests/known_issues/test_range_conflicts.py` shows the remainder.
