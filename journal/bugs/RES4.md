# RES4: a gateway completes a login after the removal of its user

- **Found by:** the limits tester (a model).
- **Symptom:** ten delayed logins of a removed user each inserted a row.
- **Cause:** the proof was checked against a copy of the user from the start of the login.
- **Fix:** the current user is checked after the proof, and again before each statement and commit.
- **Twins:** established sessions had a window of 20 ms.
- **Regression:** a session that found its own user removed woke itself, ended, and was then resumed, which aborted the
  gateway. A finished task now leaves the ready queue (`test_removal_of_a_user_ends_only_its_busy_session`).
- **Cost:** two atomic loads and a clock read for each statement and commit.
- **Test:** `test_login_does_not_outlast_the_removal_of_its_user`, which fails with 0.3.0.
