# TEST47: primaries move during the library's tests on a busy host

- **Found by:** the logs of a slow run of `test_library`, in a run of the suite that paused each server at random for up to 350 ms, every 12 s on average.
- **Cause:** the test needs one view, because a change of primary aborts a scan, and so it raises the failure detector's timeouts. But a node that waits for a core
  more than its peers [gives up primaries](../cpu_shortage.md), which no timeout affects. That run had 13 such views.
- **Fix:** the test sets `placement.load_interval` to an hour. That is not part of `STABLE_VIEW_SETTINGS`, because a resize needs the load reports.
