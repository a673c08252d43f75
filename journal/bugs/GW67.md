# GW67: concurrent `CREATE INDEX` statements on two tables get the same name

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** both succeeded.
- **Cause:** the cluster keeps names unique within a table, and the gateway checked the others only before the build.
- **Fix:** it checks again afterwards. If another table has a ready index of that name, it drops its own and starts the statement again.
- **Cost:** one more fetch of the catalog. The loser has built its index in vain.
- **Test:** `test_concurrent_indexes_do_not_share_a_name`.
