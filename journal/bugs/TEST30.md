# TEST30: a false suspicion fails the final scan of a fault test

- **Found by:** the tester of the test suite (a model).
- **Symptom:** 1 of 960 runs failed.
- **Cause:** any failover ends a scan, and the ledger was scanned once.
- **Fix:** the ledger is scanned up to three times after `kAborted`. It has no test of its own.
- **Remaining:** the scans of `tests/fault`, and SQL scans that have sent no row, are not repeated.
