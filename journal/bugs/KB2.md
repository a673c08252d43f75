# KB2: an old copy of both the mirror and the directory can pass for current (open)

- **Found by:** a tester of the first mirror (a model). See [process_crash](../process_crash.md).
- **What remains:** the files of `/dev/shm` are overwritten in place within 250 ms of their copy, and the directory is rolled back as far. `tests/reproductions/restarts/kb02_recent_copy_of_mirror_passes_for_current.py` shows it, and is expected to fail: about 90 acknowledged commits are lost without a cluster recovery.
- **Considered, not built:** a flag around each update of the mirror, which would allow a tolerance of 0 outside it. The store of that flag can itself fault, after swapping or NUMA balancing, and so set the change time.
  A kill at that moment would invalidate a good mirror, in a case that P1 covers. Nothing promises that a restored `/dev/shm` works.
- **Considered, not built:** a checksum of the records. It would cost the main job a second pass over its log, and the change time already reveals a write of another process.
