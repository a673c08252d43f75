# CHK24: an advisory lock outlived its savepoint, and two kinds of keys were equal

- **Found by:** the tester of this round's fixes (a model). It is a regression of the fix of [TXN11](TXN11.md), before which each wait
  ended after 1 s.
- **Symptom:** 57014 for a lock that PostgreSQL grants at once.
- **Cause:** only the end of the transaction released a lock, and `(0, 3)` had the key of `3`.
- **Fix:** a savepoint or a handler releases the locks taken since its start. A pair of integers is mapped to other keys.
- **Cost:** `ROLLBACK TO` waits for one request for each such lock.
- **Test:** `test_rollback_releases_only_the_later_advisory_locks`.
