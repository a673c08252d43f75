# ACL12: a rolled-back COPY exhausts a sequence

- **Found by:** the tester of privileges (a model).
- **Symptom:** a user with only `INSERT` copied the ID 2147483647, and every later insertion failed.
- **Cause:** `COPY` advanced the sequence without the privilege that `setval` needs.
- **Fix:** `COPY` advances it only for a user with `UPDATE`. For others it behaves as in PostgreSQL. `setval` can now
  repair an exhausted sequence.
- **Also considered:** refusing such a `COPY`, which PostgreSQL and 0.5.0 accept.
- **Cost:** none.
- **Test:** `test_copy_advances_a_sequence_only_for_a_user_who_may`.
