# MEMB41: a rolling restart cuts the witness log to its minimum size

- **Found by:** the tester of the core fixes (a model).
- **Symptom:** 58 MiB of log shrank to the 16 MiB of `min_witness_log_bytes`, with 161 MiB of data on each node.
- **Cause:** the arbitrator has no rows, so its limit is the minimum. Its backfill ended there, and released the former
  witnesses.
- **Fix:** a released witness whose limit exceeds the minimum keeps its files until the group is whole.
- **Twins:** a node that is restoring underestimates its limit, so the files record it. The log that only the arbitrator holds
  is still limited to the minimum.
- **Cost:** such a witness keeps its disk space until the replica returns.
- **Test:** `WitnessLogScenarioTest.WitnessKeepsItsFilesIfItsSuccessorHasALowerLimit`.
