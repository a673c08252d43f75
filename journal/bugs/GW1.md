# GW1: two transactions claim one UNIQUE value and both commit

- **Found by:** the SQL tester (a model).
- **Symptom:** both committed if one of them removed the value again.
- **Cause:** the commit checks only the net change of each unique key entry.
- **Fix:** after a transaction has written a unique key of a table, its deletions and updates there return the values
  that they remove. Each removed value that an earlier statement wrote gets a lookup, which the commit validates
  (`unique_claims.cpp`). The protocol is unchanged, so gateways of 0.3.0 keep the bug.
- **Twins:** removing the value from the other transaction's row hid the duplicate too. That is fixed.
- **Cost:** one key and one to three round trips for each statement that releases a claim. Such a statement cannot share
  its request with the commit, and a `DELETE` after a write of a unique key also conflicts with a change of its row's
  unique values.
- **Test:** `tests/gateway/test_unique_claims.py` has 42 fixed schedules, and random ones that it replays on PostgreSQL.
  Both fail with 0.3.0.
