# CHK76: a standby without the active version kept following (fixed)

- **Found by:** a fixer (a model), while restoring the checks that the fix of [KB44](KB44.md) had removed from a test.
- **Symptom:** a standby returned to the previous release after the finalization. It stored and protected the log of a version that it lacks, ignored the primary's views, and its status showed no reason.
  Only a release that leaves the log format alone was affected, so not the upgrade from 0.5.0.
- **Cause:** since the fix of [ADM24](ADM24.md), the log reader required the active version only of `Role::kNode`. A standby logs in as a client with the cluster key.
- **Fix:** that user counts as a server too.
- **Cost:** none.
- **Test:** `test_standby_that_is_rolled_back_after_the_finalization_stops_following`.
