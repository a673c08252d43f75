# CHK62, CHK66: row expiry with a foreign key stopped other writers, and retried kept rows without end

- **Found by:** a tester (a model), as regressions of [GW180](GW180.md)'s fix.
- **Symptom:** while 20,000 parents expired, inserts into the child table fell from 2,355/s to 1/s, and 19,989 parents remained after 6 s.
  20,000 expired rows that a key kept used 1.8 to 2.5 cores without end.
- **Cause:** a transaction scanned an unindexed child table once for each parent. All partitions ran such transactions at once and
  without a pause, and each locks ranges in all partitions. Each kept row had its own transaction in every pass.
- **Fix:**
  - `KeyChecker` scans an unindexed table once for each execution, and then accesses the children by primary key.
  - `ExpiryThrottle` staggers the partitions, and pauses after a batch for its duration times twice the partition count.
  - The batch's program skips a row for which an index finds a child. Otherwise a failed batch is halved.
  - A row that outlives its deletion is retried with exponential backoff.
- **Not chosen:** expiry without the keys, as in 0.5.0, leaves orphans.
- **Cost:** a burst of referenced rows takes seconds longer to expire than in 0.5.0, which did not delete the children. About 40 bytes for
  each kept row.
- **Open:** the parents of an unindexed table beyond the limit of examined rows do not expire. Many kept rows with unindexed children
  delay the others. A key of another type than integer, text or bytes still scans once for each parent.
- **Tests:** `ErasedRowsShareOneScanOfAnUnindexedTable`, `ReferencedExpiredRowsAreRetriedWithBackoff`, `ExpiryThrottleTest`.
