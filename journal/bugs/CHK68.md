# CHK68: an autocommit statement with over 4,096 advisory locks failed (fixed)

- **Found by:** a tester of recent fixes (a model), as a regression of [KB15](KB15.md).
- **Symptom:** an `INSERT` of 5,000 rows whose trigger locks each ID failed with 54000. Release 0.5.0 runs it.
- **Cause:** autocommit statements now take their locks, so the limit of a transaction applied to them.
- **Fix:** beyond the limit, such a statement waits until each further lock is free, and does not keep it. It is serializable, and repeated after a conflict.
- **Rejected:** no limit. A gateway renews each lock twice a second, so a large statement would overload the cluster.
- **Cost:** one read for each further lock. A block can take such a lock before the statement commits, so KB15 remains for these locks.
- **Test:** `test_autocommit_statement_passes_the_limit_of_advisory_locks`.
