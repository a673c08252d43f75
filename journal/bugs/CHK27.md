# CHK27: the unnamed portal of a block cannot continue

- **Found by:** the tester of the fixes (a model).
- **Symptom:** 0A000 for `SKIP LOCKED`, and for queries whose calls all precede the first row.
- **Cause:** the fix of USE19 truncated all of those.
- **Fix:** only a query without grouping, `DISTINCT` or a write of its own, whose function can write, is truncated.
- **Cost:** that query still cannot continue, which is better than calls for rows that nobody fetches. In a block,
  `SKIP LOCKED` again locks beyond the row limit.
- **Test:** `chk27_unnamed_portal_cannot_continue.py`.
