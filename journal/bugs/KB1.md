# KB1: a crash of a group lost commits while another program had filled `/dev/shm` (fixed)

- **Found by:** a review of the documented limits (a model). [SCL3](SCL3.md) fixed the case without another program.
- **Symptom:** the mirrors could not grow, commits went on, and SIGKILL of both nodes of a group lost those that were not durable.
- **Cause:** `/dev/shm` was the only place for a mirror, and each of its four writers treated a lack of space as the end of the protection.
- **Fix:** `SharedMemoryFile` moves its contents to `shm_overflow` in the data directory when a write or a resize fails. The page cache outlives a process just as `/dev/shm` does.
  That covers the replicas' mirrors, the votes, and the arbitrator's tails and markers, and no protocol code changed.
  - The file in `/dev/shm` stays, with no bytes, and its inode number names the contents. So a rename is still atomic, and contents that a power loss has torn have no name afterwards.
  - The stamp is written last and the truncation hands over, so a kill during a move leaves one current file.
  - A mapped file returns to `/dev/shm` within a second of there being room. The others return when they are replaced.
- **Rejected:** reserving `max_mirror_bytes` in advance. It takes 64 MiB for each worker, and neither covers a node that starts on a full `/dev/shm` nor a larger write.
  Refusing writes while a mirror is incomplete comes too late for those in flight, and lets any program on one host stop a group.
- **Limits:** a mirror is still incomplete, and reported so, if the disk is full too, or `/dev/shm` has no free inode. Release 0.5.0 cannot read an overflowed file, and takes it for missing.
- **Cost:** none until `/dev/shm` is full. Then the kernel writes those pages to the disk about every 30 s, and a stalled disk can pause the thread that stores to them.
- **Tests:** `FullSharedMemoryTest`, and the script of KB1.
