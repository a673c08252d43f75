# GEO12: SIGTERM to all processes of an armed primary causes no failover

- **Found by:** the sites tester (a model).
- **Cause:** an exiting leader does not serve, so it knew no lag, called the standby stale, and had the term released.
- **Fix:** an exiting leader asks for no release.
- **Cost:** none.
- **Test:** `FailoverTest.OrderlyExitOfAllProcessesCountsAsTheLossOfTheSite`.
