# TEST10: the monitor trusts a replica that reports an unusable log

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a false report would be invisible to the check of ack sets.
- **Fix:** partial. The report exempts a node only while a view lists it as lost, which needs a failed arbitrator and no whole
  group. The monitor still does not compute from LSNs whether the log can be extended.
  A false report does fail the takeover check (TEST2).
