# CHG4: a restored cluster reports a committed transaction as `aborted`

- **Found by:** the charging tester (a model).
- **Symptom:** the restored data had a top-up whose ID was `aborted`.
- **Cause:** an ID did not name its cluster.
- **Fix:** the high 16 bits of a session's nonce are those of the cluster ID, and the catalog records that a restore has
  begun. Such a cluster answers `expired` for an unknown session with another tag, which includes the untagged IDs of
  earlier libraries. The library asks for the outcome instead of executing such an ID.
- **Twins:** an epoch of the source cluster was `durable` in the restored one, and equal log positions gave equal row
  versions. A generation now counts from an offset that the same 16 bits select (ENG91), and the library refuses an epoch with
  another offset. A visible row version includes a hash of the cluster ID. An archived session takes up to 7 bytes more.
  Tests: `test_commit_after_backup_is_not_durable_in_restored_cluster`, `ForeignEpochTest` and
  `RowVersionTest.DiffersBetweenClustersWithTheSameHistory`.
- **Outside this release's control:** an earlier library can still execute a foreign ID again, because its own IDs are
  equally random, and it compares epochs by itself. A cluster that 0.3.0 restored has recorded nothing about that. One
  pair of clusters in 65,536 has equal tags, and one in 1,024 equal offsets.
- **Equal tags, open:** the IDs and epochs of two such clusters have the same form and range, so the restored one cannot
  tell them apart. Wider tags break programs ([ENG91](ENG91.md)). Considered, not built: the backup could name its
  cluster, and the restore refuse another one with the same offset. That would stop one disaster recovery in 1,024 until
  the cluster is created again, and forbid some restores into a running cluster for good.
- **Cost:** 48 instead of 64 random bits among the sessions that open in one epoch; one byte in the catalog.
- **Test:** `RestoredClusterTest.IdOfAnotherClusterIsExpired` and
  `ClientCoreTest.IdOfAnotherClusterDoesNotExecuteAfterARestore`.
