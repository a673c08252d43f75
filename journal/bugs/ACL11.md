# ACL11: a user who can only read locked rows without a limit

- **Found by:** the tester of access control (a model).
- **Symptom:** a report that called a function blocked all writers of its table until its block ended.
- **Cause:** any statement with a call became a large one at a limit, and slices lock what they read.
- **Fix:** that needs a user who can write.
- **Cost:** such a report now fails with 54000.
- **Test:** `test_user_who_cannot_write_gets_no_slices`.
