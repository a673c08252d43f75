# MEMB28: one broken link keeps an offline group from returning

- **Found by:** the core tester (a model).
- **Symptom:** the group stayed offline, although the other end of the link had a live peer.
- **Cause:** only the suspicions of live nodes counted.
- **Fix:** those of one usable replica of each offline group count too, if it reaches a node of every other group. The other end
  is suspended, and is not admitted while that replica reports the link.
- **Cost:** none.
- **Test:** `OfflineScenarioTest.OtherEndOfABrokenLinkIsSuspendedForAReturningReplica` failed before the fix.
