# CHK72: a scan that opened during the pause of a node had no copy on that node (fixed)

- **Found by:** a tester of recent fixes (a model), as a gap in the fix of [SCL1](SCL1.md).
- **Symptom:** an export started while node 1 was paused. After node 1 had returned, the crash of node 2 ended it with "partition 0 has no scan".
- **Cause:** the resumed workers read `CopyScan` before the view that had deposed them, and a primary dropped that message.
- **Fix:** a primary keeps the message, and creates the scan when its role ends. It creates it again after the revocation of its uncommitted records, which can end the first one.
- **Cost:** up to `max_scan_count` stored messages for each partition. No replica confirms a copy, so one whose connection breaks or whose catalog lags still lacks the scan.
- **Test:** `DeposedPrimaryKeepsAScanThatOpenedDuringItsPause`.
