# OVL7: an overload of conflicting writes commits almost nothing

- **Found by:** the overload tester (a model).
- **Symptom:** 8,000 upserts a second of 30 of 300 rows committed 5 to 39 a second, with over 500,000 retried attempts.
- **Cause:** nothing limited how many conflicting writes prepared and aborted at once.
- **Fix:** they wait in age order at their home's worker. [The design](../conflict_queue.md) has the options and the measurements.
- **Cost:** a write of several remote keys can wait for up to 250 ms behind a conflicting one that waits for a stalled partition.
- **Test:** `ConflictQueueTest`, `ConflictOverloadScenarioTest`, and `ovl07_*.py`.
