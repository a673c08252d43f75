# KB17: `pg_notify` was accepted without an effect

- **Found by:** the reviewer of the documents (a model).
- **Symptom:** the call succeeded, although `LISTEN` and `NOTIFY` are refused.
- **Fix:** a statement, a `DO` block or a new function that calls it gets 0A000.
- **Rejected:** refusing it in stored functions. Each write of a table with such a trigger would fail as soon as a gateway is upgraded,
  and no session can have missed a notification. Delivering notifications is a feature.
- **Cost:** a script that has the call must drop it.
- **Tests:** `test_notifications_are_refused`, `test_stored_function_with_a_notification_keeps_running`, `kb17_*.py`.
