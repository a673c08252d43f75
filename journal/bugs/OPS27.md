# OPS27: raising `epoch_interval` expires outcomes early (open)

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after the interval rose tenfold, an outcome was `expired` after 14 s of a retention of 40 s.
- **Cause:** the retention is converted to a number of epochs with the current interval, also for earlier epochs.
- **Fix:** none was attempted. The partition's state would have to record the interval of its earlier epochs.
