# ENG130: a timeout after a former primary's refusal reports `kUnavailable`

- **Found by:** the developers (models), by reading the code, as the twin of [ENG120](ENG120.md).
- **Symptom:** a request with a short timeout could fail with 57P03 during a failover, although the cluster served. `test_partition` forbids that, but no run has shown it.
- **Cause:** a timeout reported the request's last refusal, also one that only said that the request had to go to another node.
- **Fix:** it reports `kDeadlineExceeded` after a refusal of a node that is not the primary, after an interruption, and after a refusal
  of a node that does not serve in another view than the client's. The message names that refusal.
- **Unchanged:** an overload, an offline group and a refusal of writes in the current view keep their documented codes.
- **Cost:** none.
- **Test:** `FailoverTest.TimeoutAfterARefusalOfAFormerPrimaryIsATimeout`, which fails without the fix.
