# MEMB175: after a declaration, a commit whose epoch is `lost` is present (open)

- **Found by:** the tester of the fix of MEMB170 (a model). The bug is older than that fix.
- **Symptom:** writes were in flight as a rack was cut off, and the serving side was then declared stopped. All 6 rows whose epochs were
  `lost` were present, so an application that repeats them applies them twice. In one random run, a transaction that had failed with a
  definite error was present too.
- **Cause (inferred):** the remaining rack keeps its first execution of the request. The client resent it to the other side, which
  executed it in a later epoch and acknowledged that one.
- **Status:** no fix has been attempted. The remaining rack cannot know what the other side answered, and may have acknowledged the write itself.
- **Test:** `test_rows_of_lost_epochs_are_absent`, expected to fail.
