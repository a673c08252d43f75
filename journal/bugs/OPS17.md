# OPS17: `drain` stops the returning replica of an offline group

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the command succeeded while the node restored its disk, and the group stayed offline.
- **Cause:** every state other than live counted as dispensable.
- **Fix:** a node that is not live exits only after a live peer has reported complete memory and disk.
- **Twins:** the check also holds while a drained node waits for its witness log to be copied.
- **Cost:** one round trip.
- **Test:** `RestartTest.DrainRefusesTheReturningReplicaOfAnOfflineGroup`.
- **Check:** the test fails with the fix disabled.
