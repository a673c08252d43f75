# PLP19: a handler hides unsupported input

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `WHEN OTHERS` returned null for `'PT1M30S'::interval` and other input that PostgreSQL reads.
- **Cause:** such input had the same error as invalid input.
- **Fix:** the forms that only PostgreSQL reads get 0A000, which no handler catches; other text still gets 22007. No
  handler catches a missing operator or cast either. The list of forms is model-written from PostgreSQL's behaviour,
  and may miss rare ones.
- **Also considered:** making every 22007 uncatchable, which breaks functions that validate input.
- **Cost:** none.
- **Test:** `test_handler_catches_only_invalid_input`.
