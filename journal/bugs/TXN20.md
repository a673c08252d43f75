# TXN20: the check of a foreign key to a unique key blocked the writers of the referenced rows

- **Found by:** the tester of transactions (a model).
- **Symptom:** a debit waited for an open large `INSERT` into another table.
- **Cause:** only a read by the primary key counted as a read of existence.
- **Fix:** a read by a unique key does too. It keeps a blocking lock on the key's entry, which protects the key's columns.
- **Cost:** none.
- **Test:** `test_check_of_a_foreign_key_to_a_unique_key_delays_no_update`.
