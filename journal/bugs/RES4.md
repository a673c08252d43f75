# RES4: a gateway completes a login after the removal of its user

- **Found by:** the limits tester (a model).
- **Symptom:** ten delayed logins of a removed user each inserted a row.
- **Cause:** the proof was checked against a copy of the user from the start of the login.
- **Fix:** the current user is checked after the proof, and again before each statement and commit.
- **Twins:** established sessions had a window of 20 ms.
- **Cost:** two atomic loads and a clock read for each statement and commit.
- **Test:** `test_login_does_not_outlast_the_removal_of_its_user`, which fails with 0.3.0.
