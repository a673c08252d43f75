# KB2: an old copy of both the mirror and the directory could pass for current (fixed)

- **Found by:** a tester of the first mirror (a model). See [process_crash](../process_crash.md).
- **Symptom:** the files of `/dev/shm` were overwritten in place within 250 ms of their copy, and the directory was as old. About 90 acknowledged commits were lost without a cluster recovery.
- **Cause:** the check of the change time tolerates 250 ms, for a writer that is killed between a change and its stamp. A copy taken during a resize passed at any age.
- **Fix:** the header has a robust futex (`ExitMark`), which the kernel marks when the process ends. Only contents with that mark, or those of a closed file, get the tolerance. A copy from before the end lacks the mark, and one from after it is current.
  A thread of its own has the kernel's list, because files are opened and closed on any thread. The list and the marks are in locked shared pages, so neither the OOM killer nor swapping prevents the mark.
- **Considered, not built:** a flag around each update of the mirror. The store of that flag can itself fault, and so set the change time; a kill at that moment would invalidate a good mirror.
  A checksum of the records would cost a second pass over the log, and a copy has a valid one. `pthread` robust mutexes must be released by their own thread.
- **Limits:** the earlier rule applies where no page can be locked. A file that has overflowed has [its own rule](CHK75.md).
- **Cost:** one sleeping thread in each process, and one `mlock` for each new file.
- **Tests:** `ExitMarkTest` and `PosixFileSystemTest.SharedMemoryRejectsARecentCopyFromBeforeTheEndOfItsWriter`. The script of KB2 passed, and was removed because it needs to finish within 250 ms.
