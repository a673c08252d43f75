# GW9: FOR UPDATE blocks others for 1 s for each row

- **Found by:** the SQL tester (a model).
- **Symptom:** a stalled owner of 12 rows delayed a writer by 12 s.
- **Cause:** each key had its own wait.
- **Fix:** the first expired wait revokes all locks of that owner. The loser of a deadlock starts its own wait again.
- **Twins:** the locks of a stalled commit.
- **Cost:** one allocation for each commit.
- **Test:** `test_stalled_owner_delays_a_writer_once_for_all_of_its_rows`, which fails with 0.3.0.
