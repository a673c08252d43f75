# TXN17: a block with a large statement saw half of another commit

- **Found by:** the tester of transactions (a model).
- **Symptom:** after a large `UPDATE` and 25 reads, a join showed a total of 250 instead of 200.
- **Cause:** each request marked all steps as validated, although beyond 16 steps it checks only the new ones.
- **Fix:** only a complete validation sets that mark.
- **Cost:** one more request for such a statement.
- **Test:** `test_block_with_slices_and_many_steps_sees_one_state`.
