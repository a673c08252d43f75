# MEMB2: one large UPDATE at the moment a group goes offline stops the whole cluster

- **Found by:** the membership tester (a model).
- **Symptom:** the control threads missed their timeouts, and no group committed.
- **Cause:** the seal put the write sets of all undelivered decisions into every heartbeat of the holder, and into the view.
- **Fix:** a seal carries at most 128 KiB of decisions, and only the IDs of the others. A participant asks the holder for those,
  which reads them from its copy of the log.
- **Cost:** a participant keeps the locks of a large transaction while the holders' group is offline too. The seal has one more
  field, and each poll of a partition one more comparison.
- **Test:** `OfflineGroupTest.ParticipantFetchesALargeDecisionFromTheHolder` failed before the fix.
