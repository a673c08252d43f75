# CHK75: a stalled disk made a successor reject an overflowed mirror (fixed)

- **Found by:** a tester of the fix of [KB1](KB1.md) (a model).
- **Symptom:** `/dev/shm` was full, and both nodes of a group got SIGKILL while their disks stalled for 0.5 s. Each successor took its mirror for a copy, and 78 of 1,605 acknowledged commits were lost.
- **Cause:** a store to the overflowed file faulted. The kernel finished that fault after the stall and set the change time, which the killed writer never stamped. The check tolerates 250 ms.
- **Fix:** the times of the file on the disk no longer count. After each stamp, the writer repeats it as the modification time of the empty file in `/dev/shm`, which needs no space and no disk.
  A reader rejects contents with an earlier stamp, and applies the 250 ms to the empty file.
- **Twins, fixed:**
  - A `chmod`, `chown` or hard link in the data directory changed that time too.
  - A kill during a move to or from the disk, or during a delayed write, truncation or rename in `/dev/shm`. The flag of a running resize now covers them all. These are from reading, and have no test of their own.
  - After a file was mapped anew, the first store to each page faulted. Those pages are now populated under that flag.
  - In the other direction, contents that were put back within 250 ms, or with their times by a snapshot, passed for current.
- **Rejected:** a larger tolerance, since a stall has no bound. An exit mark on the disk, since the kernel's store to it can fail, and then skips the marks of all other files.
- **Limits:** another program's edit of an overflowed file between the crash and the restart is not detected, because it looks like the delayed store.
  With swap, which the manual says to disable, a store to `/dev/shm` can still fault for over 250 ms before a kill.
- **Cost:** one `futimens` for each update of an overflowed file, and otherwise one store.
- **Tests:** `FullSharedMemoryTest.ContentsSurviveAStoreThatEndsLongAfterTheLastStamp`, `ContentsSurviveAChangeOfTheirPermissions` and `EarlierContentsAreRejected`.
