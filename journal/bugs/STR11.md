# STR11: a catch-up in small pieces becomes a copy on an overloaded host (closed)

- **Found by:** `test_restarted_node_catches_up_from_the_files_of_later_witnesses[True]` on 05fe4536, once, at a load average of 280 on 32 cores. It repeats on two cores beside 30 busy loops.
- **Cause:** scheduling delays look like a queue to `PieceScheduler`, so its window stays at one piece. With the test's pieces of 8 KiB the fetch is then slower than the writes, and the replica takes a copy, as documented.
- **Measured** beside those loops, from the restart to the admission: 7 s and a copy with pieces of 8 KiB; 0.4 to 0.7 s with the default of 128 KiB, or with `copy_latency_budget` at 1 s. The test now sets that.
- **Rejected:** a minimum rate of twice the log's growth, which would saturate a link that the log half fills ([STR5](STR5.md)). A baseline that rises while one piece is late: two senders on a link would raise each other's.
