# OPS171: a scan of many minutes starts again and again

- **Seen** in `bench verify` of 100 million devices on 96 machines of uneven speed (4ba51152). The scan of the unique index restarted twice in 11 minutes with "partition N has no scan".
- **Cause:** not traced. The balancer moved primaries every few seconds in that cluster, and a scan's snapshot exists only on the primary that opened it. `scan_idle_timeout` gives the same error.
- `tessdb backup` and `export` use the same scans, and did not run at that size.
- **Fix:** a scan now outlasts changes of its primary and reset connections; see [SCL1](SCL1.md) and [ADM10](ADM10.md). That size was not run again.
