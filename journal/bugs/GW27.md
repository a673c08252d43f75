# GW27: a large reference table cannot be read, and its indexes are not used

- **Found by:** the client tester (a model).
- **Symptom:** 54000 above 131,072 rows.
- **Cause:** the empty partition key counted as a prefix, which outranks every index and had no fallback.
- **Fix:** that path ranks only by its bounds, and has the fallback of DRV8.
- **Twins:** none found.
- **Cost:** none.
- **Test:** `test_query_of_a_reference_table_uses_its_index`, which fails with 0.3.0.
