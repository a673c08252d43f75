# KB15: an advisory lock in autocommit mode excluded nobody

- **Found by:** the reviewer of the documents (a model). [TXN11](TXN11.md) has the lock of a block.
- **Symptom:** `pg_advisory_xact_lock` returned at once although a block held the key.
- **Cause:** autocommit statements took no lock, because that would cost a compiled call its single request.
- **Fix:** they take it. A compiled program reads the lock's row instead, and bails out if it exists. Its commit is atomic, so that equals
  taking and releasing a free lock.
- **Cost:** such a call reads one more partition. It is not compiled if the key depends on a row. Other statements take two more requests.
- **Open:** a user who cannot write takes no lock, because it would let that user block writers.
- **Tests:** `test_autocommit_statement_waits_for_an_advisory_lock`, `kb15_*.py`.
- **Open again:** the locks of a statement after its first 4,096 ([CHK68](CHK68.md)).
