# CHK74: in a group of three, replaced disks copied the retained log from each other (fixed)

- **Found by:** a tester of recent fixes (a model), as a gap in the fix of [KB9](KB9.md).
- **Symptom:** two replaced disks showed as complete although only the third had the log. Replacing that one lost 30,000 unread changes.
- **Cause:** a peer answers with the first records that it has, and `RetainedLogCopier` accepted the first answer.
- **Fix:** it asks every peer. A copy that replaces an earlier, shorter one now continues until it joins the node's own log.
- **Cost:** in a group of three, one more read for each partition at each start.
- **Test:** `ReplacedDisksCopyTheRetainedLogFromThePeerThatHasIt`.
