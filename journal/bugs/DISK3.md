# DISK3: a running node never notices a damaged checkpoint

- **Found by:** the durability tester (a model).
- **Symptom:** three successive checkpoints were damaged on the disk. The node counted no damage, showed a complete disk and removed
  the older files. After the loss of its peer's disk, 4,000 durable rows were gone.
- **Cause:** only a restore read a file. `DataDirectory::summarize` described the index in memory.
- **Fix:** the checkpoint lane reads each new checkpoint or copy back with direct I/O before it reports it. `FileScrubber` then has
  all checkpoints and segments read in rounds. A damaged file leaves the index, which withdraws the complete disk and starts a
  checkpoint at the highest rate. A damaged segment takes the earlier ones with it, as at a start, but their files stay until the
  repair is complete, because a restart might still use parts of them. A node that appends no log does not scrub, since it may have
  no memory to repair from.
- **Twins:** the files of an excluded disk are covered by the same rounds, so they can count again before they have been read again.
- **Cost:** one unpaced read of each checkpoint and copy, which also delays the complete disk of a joining node by that read, and up
  to 6 MiB/s of continuous reads. A paced read-back would have doubled the log that DUR13 bounds. Damage after the read-back is
  unnoticed for up to one round: about half an hour for 10 GB.
- **Tests:** `WorkerDurabilityTest.ACheckpointThatTheDiskDamagesReplacesNoFile` and `FileRepairTest`.
