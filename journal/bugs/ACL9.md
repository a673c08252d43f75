# ACL9 and ACL19: a `GRANT` has part of its effect, or a `REVOKE` has none

- **Found by:** the tester of access control (a model).
- **Symptom:** a `GRANT` to two users failed, but applied to the first (ACL9). A `REVOKE` on a view, a misspelled table or `public.subscriber` succeeded without an effect (ACL19).
- **Cause:** the gateway changed the users one by one, and `REVOKE` accepted any name because privileges outlasted their tables.
- **Fix:** the statement is evaluated for all users first, and the leader applies them in one request. Until version 6 is active, it sends one request for each. A name
  must exist, in SQL and on the command line, unless a revocation removes a privilege that has remained on it.
- **Cost:** `tessdb user grant` also reads the schema.
- **Tests:** `test_grant_to_several_users_is_atomic`, `test_privilege_on_a_missing_object_is_refused`, and both scripts.
