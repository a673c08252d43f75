# TEST30: a false suspicion fails the final scan of a fault test

- **Found by:** the tester of the test suite (a model).
- **Symptom:** 1 of 960 runs failed.
- **Cause:** any failover ends a scan, and the ledger was scanned once.
- **Fix:** the ledger is scanned up to three times after `kAborted`, if the view has changed. It has no test of its own.
- **Twins:** the other final scans of `tests/fault` are those of `bench verify`, which repeats them. The placement test must
  not repeat its scans, because it shows that a planned change ends none.
