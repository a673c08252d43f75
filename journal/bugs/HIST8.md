# HIST8: on the losing side of a split, a sent write waits 10 s

- **Found by:** the history tester (a model).
- **Symptom:** `kOutcomeUnknown` came at the timeout instead of within 3 s.
- **Cause:** the dispatcher kept every write that may have executed.
- **Fix:** once a node has reported for `unavailable_timeout` and 1 s that it does not serve, and none serves, such
  writes end with `kOutcomeUnknown`. Silence and refused connections alone still end none.
- **Cost:** an outage of 1.25 to 10 s with running nodes gives unknown outcomes where the client used to resend.
- **Test:** `FailoverTest.LosingSideEndsOpenWritesAndWaitsForDurability` (TEST20).
