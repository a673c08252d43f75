# Why long runs at high rates collapsed

`charging` at 650,000 tx/s on 4 nodes of 6 workers had a p99 of seconds in runs of 30 s, although phases of 5 s completed 850,000 ([STR13](bugs/STR13.md)).
The suspects were checkpoints, expiry, the growth of the `usage` table, the mirrors and the generator. `benchmarks.timeline` was written to tell them apart.

All runs are on 32 vCPUs of an AMD EPYC, with 2 million subscribers and one virtual disk for all nodes. Each figure is one run.

## The cause is the disk

Columns of 4 s from one run, built without a profile:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Completed, 1,000 tx/s | 384 | 598 | 652 | 650 | 650 | 567 | 376 | 357 | 293 |
| Log and checkpoints, MB/s | 465 | 535 | 513 | 510 | 513 | 444 | 427 | 365 | 397 |
| Writes in flight on the disk | 4.0 | 1.0 | 0.7 | 0.7 | 0.8 | 3.0 | 4.1 | 3.9 | 4.3 |
| Page faults, 1,000 a second | 69 | 10 | 7 | 7 | 7 | 61 | 75 | 71 | 89 |
| Expired rows, 1,000 a second | 0 | 0 | 0 | 0 | 0 | 0 | 27 | 50 | 109 |

Each collapse in six such runs began with a full disk queue at about 400 MB/s, with or without checkpoints and expiry. Without tessdb, four threads wrote files of 32 MiB
with direct I/O and a sync after each 4 MiB:

| Files kept | Offered, MB/s | MB/s in each 2 s |
|---|---|---|
| 13 GB, then deleted | 900 | 905, 896, 896, 905, 703, 448, 402, 460, 393, 481, 462, 936, 747, 584, 756, 615, 567, 645, 555, 584 |
| 13 GB, then overwritten | 900 | About 900 for 14 s, then 360 to 590 for 20 s |
| 13 GB, then deleted | 3,000 | 3000, 1391, 477, 460, 492, 486, 469, 672, 2446, 2036, 456, 465, 442, 448, 659 |
| 8 GB, then overwritten | 3,000 | 3,000 throughout |
| 2 GB, either way | 900 | 900 throughout |

So the host probably caches 8 to 10 GB of writes, and **the disk sustains 400 to 470 MB/s**. [checkpoint_schedule.md](checkpoint_schedule.md) had excluded its bandwidth because
a short `telco` run wrote 650 MB/s; that was the cache. Reusing log files would not help.

## A lagging disk took the workers' CPU time

The mirror in `/dev/shm` holds the log that is not durable. It grew by 64 KiB at a time, and each step mapped the file again and moved its page tables. That takes the process's
address space lock exclusively and interrupts the other CPUs. In an overloaded run, 20% of the workers' samples were in `osq_lock`, `rwsem_spin_on_owner` and the sending of those interrupts.
Latency rose, so decisions outlived their epoch and were not trimmed, and the log grew from 510 to over 730 bytes for each transaction. That loaded the disk further.

The file is now mapped once, beyond its end, and grows with `fallocate` and `MADV_POPULATE_WRITE`. None of those symbols remains among the first 25.

| 500,000 tx/s, default settings | Longest lag of the durable epoch | Worst second's p99 | Errors |
|---|---|---|---|
| Before; 36 s, no profile, after 12 GB of other writes | 1.3 s | 2,343 ms | 1.6 million |
| After; 60 s, with a profile | 0.8 s | 30 ms, with 2 cores of steal time; under 10 ms while the disk lagged | 0 |

These two runs differ in more than the change. At 650,000 tx/s the disk's slow phases still cause refusals, as they must.

## The limit

| | `charging` | `telco` |
|---|---|---|
| Log of both replicas, bytes for each transaction | 510, of which 315 are random | 87, of which 44 are random |
| Checkpoints of four busy nodes | 150 to 190 MB/s | 170 MB/s |
| Highest rate at 430 MB/s | About 500,000 | About 3 million |
| The same with `checkpoint_log_bytes = 16GiB` and `checkpoint_interval = 300s` (20 MB/s) | 800,000; 700,000 ran for 60 s without an error | 4.7 million |
| Needed for 1 and 5 million tx/s | 700 MB/s | 600 MB/s |

The random bytes and the checkpoints alone exceed this disk at 1,000,000 tx/s. With a disk for each of the four nodes, each would write 175 MB/s.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| A checkpoint reuses the file of an unchanged table | Checkpoints of `charging` fall to 25 MB/s, from the second round after a load | One changed device in a partition cancels it, so only the benchmark would gain |
| A base file and the rows that changed since | The same, also with provisioning. It is the next step | A base image would have some rows twice, and deletions. The standby and subscriptions read those images |
| Checkpoints yield to a saturated disk beyond the limit of the log | Up to 180 MB/s while the disk is slow | It breaks the stated bound on disk use. The setting above makes the same trade openly |
| Record deltas refer to earlier bytes of the same record | 6% of the log: an insert has its 42-byte key twice | A search for each cell |
| A denser mask for changed bytes | At most 9%: an update's 270 encoded bytes have 247 changed ones | Another change of format for little |

A data directory in `/dev/shm` shows what the CPUs can do ([time_breakdown.md](time_breakdown.md#one-machine-four-nodes-of-six-workers)). Fill and empty that file system first:
on a new virtual machine the first touch of each page made it slower than the disk.
