# OPS27: raising `epoch_interval` expires outcomes early

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after the interval rose tenfold, an outcome was `expired` after 14 s of a retention of 40 s.
- **Cause:** the retention is converted to a number of epochs with the current interval, also for earlier epochs.
- **Fix:** each announcement carries the leader's interval, and a partition logs its changes. Each epoch counts with the
  interval of its time.
- **Twins:** `result_retention`, a lowered interval, and nodes whose settings differ during a rolling restart use the same history.
- **Cost:** a new record type and a field in the snapshot header. The epochs of earlier releases count with at most the
  default interval, so their outcomes can stay longer.
- **Test:** `OutcomeRetentionTest.EachEpochCountsWithItsOwnInterval`.
