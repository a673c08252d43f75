# USE11: the cluster does not enforce a dumped CHECK with a list

- **Found by:** the tester of applications (a model).
- **Symptom:** `pg_dump` writes `IN` as `= ANY (ARRAY[...])`. Such a check applied only in gateways, and such a
  partial index was refused.
- **Cause:** the test of an array is a function of the gateway.
- **Fix:** a constant array of up to 256 elements is stored as comparisons.
- **Cost:** none.
- **Test:** `test_cluster_enforces_a_dumped_list`.
