# DRV10: an upsert of 255 rows by a unique key exceeds 32,768 keys

- **Found by:** the driver tester (a model).
- **Symptom:** 54000 from 255 rows.
- **Cause:** each lookup verified every row whose unique columns the transaction had updated.
- **Fix:** an executed step is indexed by the values that it wrote, and a lookup verifies only rows with its value.
- **Twins:** `UPDATE ... WHERE` a unique key, in a transaction.
- **Cost:** none. The time is still quadratic in the statements that change a unique key of one table.
- **Test:** `test_writes_by_a_unique_key_need_a_linear_number_of_keys`, which fails with 0.3.0.
