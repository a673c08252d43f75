# Serving before the backups have restored

## Problem

After a group lost all replicas at once, service returned 12 s after its restart at 7 GB a node. The
goal was half of that.

A restart of a node with 3.5 GB of rows, on a busy machine, read 6.0 GB of checkpoints and log in 6.0 s.
`dd` with direct I/O needed 5.85 s for the same files, and the worker used 4.3 s of CPU time. The
recovery protocol itself took 40 ms. So both the disk and the one worker thread are near their limits.

## Options

| Option | Result |
|---|---|
| Restore partitions on several threads | Not built: the disk is the first limit |
| Compress checkpoints | LZ4 saves 5% and zstd 6% of a `telco` checkpoint, whose profiles are random |
| Roll the surviving groups back in memory | Not built: the restarted group must read its disk anyway |
| Serve with one replica, and let the other join later | Not built: each node would still read every partition, and P1 would not hold meanwhile |
| **Each node reads its primaries first** | Chosen. Service waits for half of the bytes in groups of 2, and a third in groups of 3 |

## Result

Two nodes with 7 GB of rows each on one machine with 32 cores and one disk, three runs of
`python3 -m benchmarks.durability --nodes 2 --subscribers 3300000 --measure recovery`. The builds ran
one after the other and differ in more than this change.

| Build | From the restart until service |
|---|---|
| 0.1.0 | 11.2, 9.9 and 7.1 s |
| dbd0761 | 4.6, 4.8 and 4.8 s |

## How a backup acknowledges without its state

Every replica's restore ends at the same record, so the primary's stream can name that position before
the backup has read anything. The backup keeps the new records in its log buffer and appends them to its
image on disk, so its disk restores the new epochs, and it applies them when the restore ends. Without
the early appends the watermark would wait for the backups, and `max_durable_lag` would refuse writes
for exactly the time that was gained.

- A damaged checkpoint can still be replaced by an older one of the same image, but not by another
  image, because the new records belong to the first. The node is then failed and copies.
- A checkpoint that started between the end of the read and the application of the buffer would have
  claimed records that its state lacked. The store therefore completes only when replication polls it.
- The buffer is bounded like any other: beyond its limit the backup withholds its acknowledgements.
