# TEST17: a recovery excuses any loss

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** the lost commits had no bound, and a view that no worker installed hid the cause of a recovery.
- **Fix:** the monitor also records chosen views. A generation may lose the commits of `max_durable_lag`. The bound of 300 ms
  applies only in the scenario, because any fault that delays epochs raises it. `tests/fault/conftest.py` is unchanged.
- **Test:** seeds 1 to 1,000 of the simulator.
