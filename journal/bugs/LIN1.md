# LIN1: a stored commit is reported in a lost epoch

- **Found by:** the tester of recorded histories (a model).
- **Symptom:** a durable top-up was executed again under its ID, and returned a later epoch. A power loss made that one `lost`, but kept the top-up.
- **Cause:** the epoch is freed with the reply, and the home answered with its current epoch at once.
- **Fix:** each home keeps the epochs of its last 32,768 commits in a ring, which is undone and checkpointed with the outcomes. For an older
  commit, it answers only once its current epoch is durable, as for `get_outcome`. With a standby, the library also waits until it is protected, and
  queries the outcome if a promotion loses it. So the status of the reported epoch is always that of the commit.
- **Rejected:** keeping each commit's epoch for the 24 hours of its outcome. An outcome takes under 2 bits, and an epoch would take about a byte, so
  250,000 commits a second would need about 20 GB for each replica of the cluster.
- **Cost:** one 24-byte append for each commit on each replica, and up to 768 KiB for each partition in memory and in a checkpoint. The repetition of an older
  commit takes as long as a durable write.
- **Tests:** `RepeatedReplyTest`, `DiscardedResultsTest`, and the history checker. Three older tests
  of freed results now make the epoch durable first.
