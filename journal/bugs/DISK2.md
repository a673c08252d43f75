# DISK2: a restart adopts a checkpoint that it never read

- **Found by:** the simulator (seed 600146441), and on real processes by the durability tester (a model).
- **Symptom:** a node crashed just after a checkpoint, of which one block was damaged. It restarted, logged nothing and showed a
  complete disk. After the loss of its peer's disk, 1,000 durable rows were gone.
- **Cause:** the log ended before the checkpoint's `end_lsn`, so the restore used the older base. Catch-up then extended the log, the
  unread file became the base, and the intact files were removed as obsolete.
- **Fix:** planning a restore discards each checkpoint of the image that is newer than the plan's. Completing a checkpoint only after
  the log is synced would not be enough, because damage can shorten a log too.
- **Cost:** the next checkpoint repeats the discarded one.
- **Test:** `PartitionImagesTest.CheckpointThatARestoreSkipsNeverBecomesTheBase`, which is the sequence of that seed.
