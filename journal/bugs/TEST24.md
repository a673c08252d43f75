# TEST24: the history checkers exempt scans and early `expired` answers

- **Found by:** the tester of the test suite (a model).
- **Symptom:** HIST11 passed.
- **Cause:** scans had no edges in the precedence graph.
- **Fix:** they are ordered like other reads.
- **Also:** with a short retention, `expired` was accepted at any age. It is now a violation if a later transaction still
  has an epoch within the retention. Test: `CheckerTest.OutcomeMayExpireOnlyAfterItsRetention`.
- **Twin:** `tests/gateway/history_checker.py` exempted scans too, and no longer does.
- **Test:** `CheckerTest.SnapshotHoldsExactlyItsEpoch`, which used to require the exemption.
