# OVL6: an overload of reads takes a node past its memory share

- **Found by:** the overload tester (a model).
- **Symptom:** 3,000 reads a second of 25 rows of 100 KB took a node with a share of 512 MiB to 1,556 MiB.
- **Cause:** each request first ran as a small one, and ended at its first vote above the budget. The other votes stayed queued and counted nowhere.
- **Fix:** the windows count bytes, such a read waits for all its votes, and a vote above a small budget has no rows. The peak is 363 MiB. See [flow_control.md](../flow_control.md).
- **Not covered:** the reserve of [RES40](RES40.md) is still no counter, and no run had a real memory control group.
- **Cost:** a bulk read that must start again waits for its slowest participant first.
- **Tests:** `FlowControlTest.BulkReadAboveItsBudgetWaitsForAllVotes` and `VoteOfASmallAttemptAboveItsBudgetHasNoRows`.
