# The redo log and checkpoints

Figures are single runs on a shared 32-core virtual machine with a load average of 35 to 100.

## Layout

One log for the whole node costs one sync per epoch, whatever the partition count. The watermark has
its own file, which also records how far the log was synced. That separates damage from a torn tail,
and detects a missing last segment, which a watermark inside the log cannot. Recovery truncates
nothing: a later entry with an existing LSN replaces the void records, so no step of recovery needs
to be atomic.

## Reading the log: the page cache was a wrong guess

The log is read at start and again by each partition, so the first version read it through the page
cache. Two 10 GB nodes on one disk, recovering together:

| Version and state of each node | Sequential read of both | Start-up scan | Total |
|---|---|---|---|
| Buffered log reads; about 7 GB of log after a bulk load | 30.9 s | 26 s | 84 s |
| Direct log reads of exact ranges; about 4 GB of log | 27.4 s | 9 s | 50 s |
| The same; checkpoints only | 22.5 s | 0.1 s | 34 s |

The first two rows differ in log size too, so the change alone gains less than they suggest. In the
first, 90% of the scan was the kernel's copy into the read buffer. This machine touches memory that
its host has reclaimed at 0.29 GB/s, and recently freed memory at 21 GB/s, so all of these figures
depend on what ran before.

## Checkpoint rate and disk use

A fixed 12 MiB/s keeps 24 nodes on one disk under 300 MB/s, but a 10 GB node would need 14 minutes
and keep all the log of that time. The rate therefore also follows the log's growth and the node's
size. A scaled-down test (2 MB of data, 1 MB/s of log) exceeded the first stated bound, 4.33 MB,
twice: 4.52 MB because the next checkpoint began before the superseded one was removed, and after
that fix 4.46 MB because the bound ignored the log written while a checkpoint waits for its epoch to
become durable. The documented bound now has that term.

## Rejoin of 10 GB at 20,800 tx/s

| Load average | Copy | p99 | Longest request |
|---|---|---|---|
| 62 | 41 s | 16 ms | 134 ms |
| 35 | 28 s | 6.3 ms | 87 ms |

Both miss the 20 s target; the latencies include the kill of the node. The disk threads used under
20% of a core each. The workers were 65% to 72% busy, led by `HashIndex::visit_rows` on the source and
`HashIndex::put_row` on the joiner. Prefetching index entries while a piece is installed is untried.

## Power cuts on real processes

A remounted image sometimes still returned EIO. The probable cause was a concurrent `ip netns exec`,
which copies the mounts and keeps the shut-down superblock alive. The tests now mount in a private
namespace, and the error has not recurred. 100 consecutive cuts of 4 nodes under load then passed
the history checker.
