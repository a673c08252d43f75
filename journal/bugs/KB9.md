# KB9: replacing the disks of a group, one at a time, ended a lagging subscription (fixed)

- **Found by:** the author of the subscriptions (a model), as a limit.
- **Symptom:** a consumer that had not read one insert got `kExpired`, although each replaced node was complete before the next one stopped.
- **Cause:** a copy has the rows and the later log. Only the peer's disk had the earlier log.
- **Fix:** a node that becomes live while a subscription exists compares the start of its logs with the first close record of the retained epoch on a live peer. `RetainedLogCopier` reads what is missing like a consumer,
  and the log actor appends it as entries of a reserved image, which the index treats like the log of an earlier copy. The node's disk counts as incomplete in `status` and `/ready` until then.
  That also covers a peer's copy that ends just before the last replica with the log loses its disk. It needs active version 6.
- **Rejected:** only reporting the disk as incomplete until the consumer has passed the copy. An absent consumer would then block every rolling replacement.
- **Limits:** the log of a partition that has moved away stays only on its former owners, and a standby that copies a partition again gets no earlier log. An interrupted copy starts again.
- **Cost:** with subscriptions, one read of each partition from a peer at each start. After a replacement, up to `max_retained_log_bytes` at 32 MiB/s, with one more sync for each reply.
- **Tests:** the script of KB9, and `SubscriptionScenarioTest.LogSurvivesTheReplacementOfEveryDisk` and the next two. The first of them replaces a scenario that required the failure.
