# CHK69: an import into a table with a foreign key was about 20 times slower

- **Found by:** a tester (a model), as a regression of [GW180](GW180.md)'s fix.
- **Symptom:** 200,000 children took 7 to 10 s instead of 0.4 s, and an `UPDATE` of a parent 8 to 11 ms instead of 1.2 ms.
- **Cause:** each batch locks 512 parents in all partitions, and 48 batches ran at a time. A profile showed the lock waiters and
  repeated executions.
- **Fix:** an import whose parents can be in other partitions sends two batches at a time.

| Batches at a time | Time for 100,000 children | Median `UPDATE` |
|---|---|---|
| 48 | 7.6 s, 8.5 s | 11 ms, 13 ms |
| 8 | 3.7 s | 6.3 ms |
| 4 | 1.8 s | 3.6 ms |
| 2 | 1.2 s | 2.4 ms |

These are single runs with 4 nodes on 4 cores of a busy host. The 100,000 parents took 0.4 to 0.6 s.

- **Cost:** the lookups still make such an import slower than in 0.5.0, and its rate does not grow with the cluster.
- **Test:** `ForeignKeysTest` covers which imports are limited. No test measures the rate.
