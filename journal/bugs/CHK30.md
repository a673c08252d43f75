# CHK30: no node retires while the standby is down

- **Found by:** the third tester of the fixes (a model). It is a regression of the fix of [ADM16](ADM16.md).
- **Symptom:** in a cluster without subscriptions, `cluster reconfigure` waits for a node to retire until the standby returns.
- **Cause:** a summary counted as a repetition only within one generation, and a process starts with one of generation 0. So the first summary waited for the protected epoch, and all later ones queued behind it.
- **Fix:** the comparison ignores the whole epoch.
- **Cost:** after a restart of all nodes, the drop of the last subscription counts once it is durable, not once it is protected. If a promotion then loses that drop, the subscription can return without its log, and fails with `kExpired`.
- **Not changed:** otherwise, a consumer's progress and a drop count only once the standby has protected them.
- **Test:** `SubscriptionTrackerTest.FirstSummaryOfAGenerationNeedsNoStandbyWithoutSubscriptions`, and the script `chk30_absent_standby_blocks_retirement.py`.
