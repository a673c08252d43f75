# TEST24: the history checkers exempt scans and early `expired` answers

- **Found by:** the tester of the test suite (a model).
- **Symptom:** HIST11 passed.
- **Cause:** scans had no edges in the precedence graph.
- **Fix:** they are ordered like other reads.
- **Remaining:** with a short retention, `expired` is still accepted at any age, and `tests/gateway/history_checker.py`
  is unchanged.
- **Test:** `CheckerTest.SnapshotHoldsExactlyItsEpoch`, which used to require the exemption.
