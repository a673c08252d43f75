# CHG8: a partition move expires the outcomes that an offline period had preserved

- **Found by:** the charging tester (a model).
- **Symptom:** an outcome became `expired` 3 s after its group had returned.
- **Cause:** only the group's view had the offline period, and only the last one.
- **Fix:** a partition logs each period in its own state, and drops it when the expiry epoch has passed it. That also
  covers two periods in a row.
- **Cost:** a new record type and a field in the snapshot header.
- **Test:** `OutcomeRetentionTest.OutageCountsAfterTheViewHasForgottenIt`.
