# GW23: a conflict on a unique key checks the proposed row with another primary key

- **Found by:** the client tester (a model).
- **Symptom:** `ON CONFLICT` failed with 23514 for a valid row.
- **Cause:** the gateway sent an upsert with the proposed values and the key of the conflicting row.
- **Fix:** it sends an update of the conflicting row, or nothing for `DO NOTHING`. It already checked the proposed row
  itself.
- **Twins:** none found.
- **Cost:** none.
- **Test:** `test_conflict_on_a_unique_key_checks_the_proposed_row_with_its_own_key`, which fails with 0.3.0.
