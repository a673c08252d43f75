# O5: SIGHUP ends the observer

- **Found by:** the reviewer of the structure (a model).
- **Cause:** it had no handler, and systemd does not restart a service after that signal. Automatic failover stayed suspended.
- **Fix:** the observer ignores it.
- **Test:** `test_observer_outlives_a_hangup`.
