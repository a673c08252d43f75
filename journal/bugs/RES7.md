# RES7: a `read` user's unread scans stay open for 49 days

- **Found by:** the limits tester (a model).
- **Symptom:** they blocked backups, drains and resizes, also after the client had left.
- **Cause:** any page request postponed the idle time by the client's timeout, and any future epoch was accepted.
- **Fix:** only a new page resets the idle time. The first request for it adds at most 10 s, which a disconnection ends.
  An epoch more than 64 ahead is refused.
- **Cost:** none.
- **Test:** `ScanTest.OnlyProgressKeepsAScanOpen`.
