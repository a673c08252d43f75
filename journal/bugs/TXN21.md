# TXN21: NOWAIT and SKIP LOCKED waited for a large statement

- **Found by:** the tester of transactions (a model).
- **Symptom:** 57014 in place of 55P03 or the next row.
- **Cause:** `LeaseMode::kExclusiveIfFree` applied to leases, but not to the locks of slices.
- **Fix:** the coordinator refuses such a request instead of waiting for a slice.
- **Cost:** none.
- **Test:** `test_locking_clauses_do_not_wait_for_a_large_statement`.
