# ENG120: a read that times out during a failover reports `kUnavailable`

- **Found by:** `test_partition[split_with_shared_arbitrator-2]`, in one of two full runs.
- **Symptom:** a statement with a timeout of 20 ms failed with 57P03 at the start of a split, on the side that went on serving.
- **Cause:** a timeout reports the request's last refusal. After 15 ms without the backup's confirmation, the client refuses its own read in
  order to send it again, and that refusal had the code `kUnavailable`.
- **Fix:** it has the code `kDeadlineExceeded`, which is 57014 in SQL.
- **Twins:** [ENG130](ENG130.md).
- **Cost:** none.
- **Test:** `ReadTimeoutScenarioTest`, in which 9 of 16 reads have another code without the fix.
