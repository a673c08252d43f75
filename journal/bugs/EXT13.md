# EXT13: a node whose files were deleted still shows a complete disk

- **Found by:** the platform tester (a model).
- **Symptom:** 15 s after all files of a running node were deleted, its peer could be drained and a further row was reported as
  durable. After a crash, no disk restored the group.
- **Cause:** writes and syncs succeed on a file without a name, and nothing compared the index with the directory.
- **Fix:** a sync fails unless the path still names the same inode, which also covers a moved or replaced directory. The watermark and
  the voter state are opened again after an error. Before each watermark, the log lane compares its index with the directory, and
  treats a missing file as [damaged](DISK3.md). The voter store checks its file every `disk_timeout`.
- **Cost:** two `stat` calls for each sync and one directory listing for each epoch, on the disk threads. If the directory itself is
  deleted, the disk is unhealthy until a restart; creating it again could put the files below a lost mount point.
- **Tests:** `FileRepairTest.ReportsNoLaterEpochAsDurableUntilDeletedFilesAreReplaced`,
  `PosixFileSystemTest.SyncFailsWhileThePathDoesNotNameTheFile` and `AcceptorTest.SavesItsStateAgainIfTheFilesAreDeleted`.
