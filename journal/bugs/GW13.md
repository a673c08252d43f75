# GW13: a plain INSERT shows half of another commit

- **Found by:** the SQL tester (a model).
- **Symptom:** an `INSERT` succeeded after an earlier result had become outdated, and only `COMMIT` failed.
- **Cause:** the success of an `INSERT` did not count as a result.
- **Fix:** every step is validated with the earlier ones: by repeating up to 16, and beyond that through the read
  snapshot.
- **Twins:** later reads and inserts now also validate earlier inserts.
- **Cost:** a transaction of 100 single-row inserts took 0.06 s instead of 0.04 s. One of 5,000 beside another inserting
  session took 2.5 s before and after (one run each, on a busy machine).
- **Test:** `test_insert_never_shows_half_of_a_commit`; 10 of its 12 cases fail with 0.3.0.
