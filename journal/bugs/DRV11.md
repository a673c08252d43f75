# DRV11: a gateway's shutdown is reported as a cancellation

- **Found by:** the driver tester (a model).
- **Symptom:** a running statement got 57014, after which FreeRADIUS does not reconnect.
- **Cause:** the shutdown used the cancel flag.
- **Fix:** the task has its own shutdown state, which ends the session with `FATAL 57P01`.
- **Twins:** the session of a changed or removed user.
- **Cost:** none.
- **Test:** `test_shutdown_ends_a_running_statement_with_57p01`, which fails with 0.3.0.
