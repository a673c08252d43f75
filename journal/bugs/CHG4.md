# CHG4: a restored cluster reports a committed transaction as `aborted`

- **Found by:** the charging tester (a model).
- **Symptom:** the restored data had a top-up whose ID was `aborted`.
- **Cause:** an ID did not name its cluster.
- **Fix:** the high 16 bits of a session's nonce are those of the cluster ID, and the catalog records that a restore has
  begun. Such a cluster answers `expired` for an unknown session with another tag, which includes the untagged IDs of
  earlier libraries. The library asks for the outcome instead of executing such an ID.
- **Remaining:** an earlier library can still execute a foreign ID again, because the server cannot tell it from that
  library's own. A cluster that was restored by 0.3.0 has no flag. One pair of clusters in 65,536 has equal tags. A
  stored `Epoch` or row version still names no cluster.
- **Cost:** 48 instead of 64 random bits among the sessions that open in one epoch; one byte in the catalog.
- **Test:** `RestoredClusterTest.IdOfAnotherClusterIsExpired` and
  `ClientCoreTest.IdOfAnotherClusterDoesNotExecuteAfterARestore`.
