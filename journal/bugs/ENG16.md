# ENG16: `truncate_table` returns the versions of absent rows and prefixes to 0

- **Found by:** the engine tester (a model).
- **Symptom:** `expect_version` missed an insertion that a truncation followed.
- **Cause:** the stripes of a new table start at 0.
- **Fix:** the visible version depends on the table ID (ENG15), which a truncation, a new creation and a replacement all
  change.
- **Cost:** that of ENG15; no format changes.
- **Test:** `ExecutorTest.VersionsDoNotRepeatAfterTruncation`.
