# GW16: `ROLLBACK TO` fails with 54000 within the limits

- **Found by:** the SQL tester (a model).
- **Symptom:** the statement fails, and the transaction ends.
- **Cause:** each rolled-back row becomes a read of its primary key and of each unique key, and those count as operations.
- **Fix:** such reads have their own limit of 131,072, in the gateway and in the engine. That suffices for 32,768 rows with three
  unique keys. They also return only the columns that matter (GW60).
- **Twins:** the lookups of released unique values, and a rolled-back `UPDATE` of wide rows.
- **Limit:** a transaction that rolls back more keys than that in all still fails with 54000. Dropping them would break the
  validation of what the statements have revealed.
- **Cost:** a request can have five times as many operations, within the same limits on its bytes and memory.
  The largest commit took 5 s on two nodes of a busy host, and delayed other inserts by up to 1.3 s. The nodes stayed within a share of 512 MiB.
- **Test:** `test_rolled_back_keys_have_their_own_limit`.
