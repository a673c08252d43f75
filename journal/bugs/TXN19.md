# TXN19, TXN6: large statements failed with 54000 beside an indexed foreign key or a partial unique index

- **Found by:** the tester of transactions (a model).
- **Symptom:** a `DELETE` of 5,000 referenced rows, and any write of 2,100 rows under a partial unique index.
- **Cause:** each key became a range of the index, and a sliced transaction can have 64.
- **Fix:** the gateway refuses the 65th range before it sends the batch, so the statement can start again without the index. The check of
  a partial unique index takes an array of keys, like that of a foreign key. A key of several columns takes an array for each.
- **Cost:** such a statement reads and locks the whole table for each 16,384 keys, as it does without an index.
- **Tests:** `test_large_delete_follows_a_foreign_key_with_an_index` and `test_large_writes_keep_a_partial_unique_index`.
