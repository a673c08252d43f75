# ACL5: a trigger function runs without a privilege

- **Found by:** the tester of privileges (a model).
- **Symptom:** with an overload, any user could call a `SECURITY DEFINER` trigger function with six arguments.
- **Cause:** its hidden parameters (`NEW`, `OLD`, `TG_*`) took part in overload resolution, and calls of trigger
  functions need no privilege.
- **Fix:** a trigger function is never a candidate of a call.
- **Cost:** none.
- **Test:** `test_overload_does_not_expose_a_trigger_function`.
