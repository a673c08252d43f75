# RES16: a node with 1% packet loss keeps stalling its group

- **Found by:** the limits tester (a model).
- **Symptom:** 11 of 30 seconds have a latency above 150 ms, and the healthy peer is suspended.
- **Cause:** read: the diagnosis uses only control probes, which rarely show such a loss.
- **Status:** open; no fix has been attempted. TEST37 improved only the diagnosis of heavy loss.
- **Test:** `test_scripts.py` in `tests/known_issues` runs its script, which is expected to fail.
