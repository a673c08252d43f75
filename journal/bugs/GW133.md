# GW133: an acknowledged range write is applied in only some partitions

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** while one node's packets were dropped for about 0.2 s, the `COMMIT` of a keyed write and a range write succeeded, but
  14,966 of 60,000 rows kept their old value. In other runs the coordinator's node aborted in `broadcast_results.cpp`.
- **Cause:** a dependent transaction that continues as a planned one kept its number, but counted its attempts from 0 again. So a
  delayed vote or abort of its first attempt counted for the planned one.
- **Fix:** the successor continues the count.
- **Twins:** every `request_plan`, also for reads and for writes by key, uses that constructor. Handoffs have IDs of their own.
- **Cost:** none.
- **Test:** `AttemptIdTest.DelayedStepOfADependentAttemptDoesNotCountForThePlannedOne`, which aborts without the fix. On real nodes, the
  tester's script lost rows in its 115th commit without the fix, and in none of 206 with it.
