# TEST16: the history checker ignores reads shortly before a recovery

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a dirty or stale read in a lost epoch passed.
- **Cause:** any write without an epoch, even a failed one, exempted all later reads of its keys.
- **Fix:** only unknown writes count, and each field that was read must follow from the last known version and those
  writes.
- **Test:** `CheckerTest.OnlyAnUnknownWriteExplainsAReadWithinALostEpoch`.
