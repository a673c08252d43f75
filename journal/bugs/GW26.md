# GW26: an unordered `LIMIT` conflicts with nobody after a failover (partly fixed)

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** the commit fails with 40001.
- **Cause:** read: validation repeats the range, and each replica has its own hash order.
- **Fix:** the gateway validates the returned rows by their keys. If the range has not reached its limit, it repeats it in key order.
- **Twin:** an insert that preceded the returned rows in hash order caused a conflict too.
- **Large results:** reads by key above 4 MiB, from about 20,000 rows on, could fill the request. Such a range is read again in key
  order before the client gets a row. If that fails, as when it examines too many rows of a table without an index on its primary key,
  the first result is used and can still conflict after a failover. Validating it needs more reads by key than a request holds, or the same
  hash order on all replicas, whose seeds differ on purpose. `test_large_unordered_limit_of_a_large_table_across_a_failover` is expected to fail.
- **Cost:** such a range also returns the primary key, and each of its rows is one more operation of the later requests. A large one is
  read twice.
- **Test:** `tests/gateway/test_unordered_reads.py` and `test_large_unordered_limit_across_a_failover`, which fail without the fixes.
