# Finding expired rows

In 0.4.0 each primary swept its expiring tables at 128,000 rows a second, and paused for a second after each cycle. So 200 due rows stayed readable for 11 s
beside a table of 12 million rows that were not due. The sweep also read each `usage` row of `charging` about 30 times before it deleted it.

| Option | Why not, or why |
|---|---|
| A faster sweep | Its cost grows with the rows that are not due |
| The earliest time for each hash segment and leaf | No memory, but one due row makes the sweep read about 150. Ordered tables need it in inner nodes too |
| A hidden secondary index | It copies the key: about 110 bytes for a `usage` row, and two more lookups in each write |
| A queue of keys for each second, with stale entries | Renewals and early deletions make it grow without bound |
| **A B-tree of the rounded time, a key hash and the row's address** | 16 bytes an entry, counted as 24. It is exact, so the lag is its first entry |

Only the last was built; the others are estimates. Ordering equal times by address would be cheaper, but the order of deletions would then differ between two runs of one simulation.
Backups keep the tree too, so a failover needs no sweep. So does a table that is being restored: building it at the end would block the worker.

Tables take turns, and 16 sessions run their deletions side by side, so a table whose unique key entries are slow or offline delays only every sixteenth table, and only while its transaction runs.

Under callgrind, `transaction_benchmark --workload charging --type mix --subscribers 4000 --transactions 60000` spends 16 million of 5,365 million instructions (0.3%) on adding
entries. That run is too short for a row to expire, so it measures neither their removal nor the sweep that is gone.

## Bursts

At 850,000 `charging` tx/s, each second's p99 doubled once rows began to expire ([time_breakdown.md](time_breakdown.md#one-machine-four-nodes-of-six-workers)). Expiry took only 0.9% of a
worker's time on average. But each partition deleted the 800 rows of 250 ms in steps of 256, without prefetching, and all partitions have their timers from the same start.

A primary now shortens the interval until a search finds about 64 rows, down to the 16 ms that the index resolves, and prefetches the rows and their index entries. With few due rows nothing changes.
Rows whose deletion keeps failing would also shorten it, so a lag of four intervals restores the longest one. Letting the interval double made batches alternate between 33 and 131 rows, because of the index's ticks;
it now grows by a seventh.

| 850,000 tx/s, one run each | A second's p99 in seconds 17 to 25, before rows expire, ms | In seconds 32 to 40 |
|---|---|---|
| Before | 3.1 to 10.4 | 9.3 to 14.7 |
| After | 4.4 to 6.0 | 4.4 to 7.6 |

The whole run was no better, 30.7 instead of 12.0 ms: the host then took 1 to 2 cores away for its last 20 s. At 750,000 tx/s the start of expiry raised the p99 by about 1 ms at most.
