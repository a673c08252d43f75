# EXT10: without `pidfd_open`, `cluster start` kills its processes

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** the command reported that the arbitrator had exited.
- **Cause:** every error of that call counted as an exit.
- **Fix:** children are checked with `waitid`, and other processes as in EXT7.
- **Cost:** none.
- **Test:** `test_start_works_without_pidfd_open`. It fails with 0.3.0.
