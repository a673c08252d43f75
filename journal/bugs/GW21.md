# GW21: a large COPY stores only the rows up to a resent batch

- **Found by:** the client tester (a model).
- **Symptom:** `COPY 300000` stored 18,432 rows after a link had failed for 1 s.
- **Cause:** after a commit without results, the transaction kept that ID and sent each later batch with it. IDs of
  rolled-back transactions held back acknowledgements, which made such commits likely.
- **Fix:** the ID of the last commit is kept apart. A transaction that ends without a commit aborts its ID, and the
  client then releases it.
- **Twins:** the batches of `TRUNCATE` in a block share the code.
- **Cost:** one request for each rollback after `tessdb_transaction_id()`.
- **Test:** `SqlTransactionTest.BatchAfterDiscardedResultsHasItsOwnId` and `RollbackReleasesItsId`, which fail without
  the fix.
