# MEMB41: a rolling restart cuts the witness log to its minimum size

- **Found by:** the tester of the core fixes (a model).
- **Symptom:** 58 MiB of log shrank to the 16 MiB of `min_witness_log_bytes`, with 161 MiB of data on each node.
- **Cause:** the arbitrator has no rows, so its limit is the minimum. Its backfill ended there, and released the former
  witnesses.
- **Fix:** the replicas announce the size of their data, and each backfill carries the limit of its source. A witness uses the
  highest limit that it has learned, and its files record it.
- **Twins:** the arbitrator kept only the minimum also as the first witness, and a node that is restoring underestimates its size.
- **Cost:** during the absence of a rack, the arbitrator can need as much disk space as all groups have data.
- **Test:** `test_witness_log_has_the_size_of_the_data`.
- **Failed attempt:** released witnesses kept their files. That did not help where the arbitrator was the only holder.
