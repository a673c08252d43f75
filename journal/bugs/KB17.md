# KB17: `pg_notify` was accepted without an effect

- **Found by:** the reviewer of the documents (a model).
- **Symptom:** the call succeeded, although `LISTEN` and `NOTIFY` are refused.
- **Fix:** a statement, a `DO` block or a new function that calls it gets 0A000.
- **Rejected:** refusing it in stored functions. Each write of a table with such a trigger would fail as soon as a gateway is upgraded,
  and no session can have missed a notification. Delivering notifications is a feature.
- **Cost:** a script that has the call must drop it.
- **Twin, fixed:** after `set_config`, the rest of the statement kept its time zone. Evaluators now notice the change, and a statement
  that can reach `set_config` is planned without the assumption of UTC.
- **Open:** a write that waits for a lease (at most 1 s) or a large statement ignores `lock_timeout`. No fix has been tried. The best one is a
  flag in the request, with which coordinators and participants refuse instead of waiting. A gateway alone could abort a slow commit by
  querying its outcome, but that waits for durability, and its only probe for a lock (`kExclusiveIfFree`) takes a lease itself.
- **Tests:** `test_time_zone_applies_to_the_rest_of_the_calling_statement`, `test_notifications_are_refused`, `test_stored_function_with_a_notification_keeps_running`, `kb17_*.py`.
