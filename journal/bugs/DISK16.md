# DISK16: one partition with most of a node's data exceeds the bound on disk use

- **Found by:** the core tester (a model).
- **Symptom:** with 286 MiB of rows under one partition key, the directory reached 629 MiB, where the bound is 594 MiB.
- **Cause:** the old and the new checkpoint already take twice the data, and the log of both of their durations comes on top. Three things prolonged it:
  - The limits on the log grew with the data.
  - At `checkpoint_max_bytes_per_second`, one checkpoint of such a partition allows a log of a quarter of the data.
  - Each small partition waited until the previous one's old checkpoint was removed, and kept the log until its turn.
- **Fix:** both limits on the log leave the largest partition out of the data size. A checkpoint that would not end within half of the
  round's log exceeds that rate, up to what the highest promised log rate needs. Partitions that are far smaller than the largest do not wait for removals.
- **Result:** peaks of 585 to 589 MiB on a busy machine, and up to 593 MiB with four clusters on its disk, of which the checkpoints take 573. With the first change alone, 594 to 597 MiB.
- **Rejected:** refusing writes until the checkpoint has caught up. It would keep the bound on any disk, but a slow or stalled checkpoint would become an outage.
  So the bound still needs a disk that can write the largest partition while the log grows by `checkpoint_log_bytes`.
- **Cost:** slightly more frequent checkpoints under heavy writes, and a checkpoint rate above the setting for a dominant partition.
- **Tests:** `tests/fault/test_disk_use.py`, `LargePartitionTest` and `DominantPartitionTest`.
