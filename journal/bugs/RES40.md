# RES40: on an overloaded host, large updates still take a node past a small share (open)

- **Found by:** the tester of the fix of RES14 (a model).
- **Symptom:** with 20 runnable threads on 4 cores, four of nine runs exceeded a share of 512 MiB, by up to 103 MiB.
  Other writes also fail in runs that stay below it.
- **Suspected cause:** the fix of RES14 returns only freed memory. The limit of the log that is not durable is checked once in
  each epoch, and admitted transactions still commit. One run exceeded it by 32 MB.
- **Fix:** none was attempted. A large write would have to reserve its log bytes in each replica's worker before it prepares.
- **Test:** `known_issues/limits/res40_indexed_updates_still_exceed_share.py`. The case `update_through_index` is weaker, because
  its four clients update the same rows.
