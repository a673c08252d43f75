# TEST17: a recovery excuses any loss

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** the lost commits had no bound, and a view that no worker installed hid the cause of a recovery.
- **Fix:** the monitor also records chosen views. A generation may lose the commits of `max_durable_lag`. Any fault that delays epochs
  justifies that much, so one seed of 16 also crashes a whole group of a healthy cluster: that may cause one recovery, and lose eight epochs.
  A test with real processes allows one recovery, or one for each power cut.
- **Test:** seeds 1 to 1,000 of the simulator.
