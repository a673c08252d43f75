# HIST7: on the losing side of a split, `wait_until_durable` is not refused

- **Found by:** the history tester (a model).
- **Symptom:** it ended after 10 s.
- **Cause:** waits were exempt from the check of availability.
- **Fix:** they fail with `kUnavailable` by the rule of HIST8, which also has the test.
- **Cost:** a caller must repeat the wait after a long recovery.
