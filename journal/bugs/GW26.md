# GW26: an unordered `LIMIT` conflicts with nobody after a failover

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** the commit fails with 40001.
- **Cause:** read: validation repeats the range, and each replica has its own hash order.
- **Fix:** the gateway validates the returned rows by their keys. If the range has not reached its limit, it repeats it in key order.
- **Twin:** an insert that preceded the returned rows in hash order caused a conflict too.
- **Remaining:** a result whose reads by key would exceed 4 MiB, from about 20,000 rows on, is still validated as a range. Otherwise
  it could fill the request, and fail a transaction that works without a failover.
- **Cost:** such a range also returns the primary key, and each of its rows is one more operation of the later requests.
- **Test:** `tests/gateway/test_unordered_reads.py`. `tests/known_issues/test_range_conflicts.py` shows the remainder.
