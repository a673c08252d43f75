# RST10: SIGTERM waits 20 s for a handover to a full disk

- **Found by:** the restarts tester (a model).
- **Cause:** the forced drain waited `command_timeout` for a view or a backfill that a bad disk of the peer or of the new witness prevents.
- **Fix:** it ends that wait after 100 ms if all live peers, or a new witness of each witnessed group, report a bad disk. After 2 s without a durable epoch, it no longer waits a further second for one.
- **Cost:** an exiting process probes all others every 50 ms.
- **Test:** the exit tests of `BlockerScenarioTest`.
