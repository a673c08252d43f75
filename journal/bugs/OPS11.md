# OPS11: a planned switch aborts scans with a short timeout

- **Found by:** the operator tester (a model).
- **Symptom:** about a fifth of the scans with a timeout of 300 ms were aborted during a resize.
- **Cause:** `SwitchGate` opened such a scan although the primary had reported that it was ready.
- **Fix:** the primary refuses the scan, withdraws its readiness after 1/16 of the timeout, and opens the scan when a third of
  the remaining timeout has passed since.
- **Twins:** none found.
- **Remaining:** a view that takes longer than that third, and arrives after the first pages, still aborts the scan. That did not
  happen in 117 scans of three runs on a busy host.
- **Failed attempt:** never opening a scan while a report is valid. In three runs, 23 of 148 scans then timed out.
- **Later:** a scan survives every switch within its group ([SCL1](SCL1.md)), so only the end of a move can still abort it.
- **Cost:** such a scan opens about 100 ms later while a switch is pending.
- **Test:** `SwitchGateTest.ScanWithAShortTimeoutOpensInTimeButOnlyAfterTheReadinessHasEnded`.
