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
`HashIndex::put_row` on the joiner. memory_allocation.md has the later profile and the fix.

## Power cuts on real processes

A remounted image sometimes still returned EIO. The probable cause was a concurrent `ip netns exec`,
which copies the mounts and keeps the shut-down superblock alive. The tests now mount in a private
namespace, and the error has not recurred. 100 consecutive cuts of 4 nodes under load then passed
the history checker.

## Slow syncs

One run had only 97.6% of its epochs durable within 200 ms, with syncs of 80 to 600 ms. The suspects
were simultaneous checkpoints, discards of removed files, and the allocation of new blocks.

- A block trace of a load and 52 s at 250,000 tx/s, with all 24 nodes checkpointing, had no request
  above 5 ms. Discarding 14 GB afterwards delayed none by more than 14 ms.
- A first probe suggested that overwrites are much steadier than new blocks (p99 1 ms against 185 ms).
  It had run at idle priority beside compilers, and the trace contradicts it, so files are not recycled.
- A probe then synced 4 KiB ten times a second for 80 minutes of mixed benchmarks and builds. Of about
  44,000 syncs, 1,174 took over 40 ms. 1,073 of those, the longest (825 ms) included, coincided with
  writes above 500 MB/s, large reads or large discards. The rest took up to 189 ms and are unexplained.

So a slow sync is mostly queueing on a saturated disk, and the remedy is fewer bytes. At 2.5 million tx/s
the 24 nodes needed about 950 MB/s, and on one machine the durable epoch then stopped for over 8 s in six
of six runs.

| Change | Its own effect at 2.5 million tx/s |
|---|---|
| LZ4 on each log entry | Log from about 600 to 270 MB/s |
| Checkpoints at 6 instead of 12 MiB/s | Checkpoints from 290 to 145 MB/s |
| 1 GiB instead of 512 MiB of log for each round | Keeps the log's growth from raising that rate again. The disk bound grows by 1 GiB |
| An eighth of the rate while the log is delayed | Not measured alone |

Two runs on the same kind of machine then had no refusal, and their longest syncs took 99 and 10 ms.

On real `telco` records LZ4 gives 2.1 times at 865 MB/s, which is 3% of a core for each node at that rate.
Zstandard level 1 gives 2.8 times at half the speed, and the log thread of a local cluster shares a
worker's core. The idle I/O class for checkpoints was rejected without a trial: `mq-deadline` would starve
them under a continuous log, and the disk bound with them.

## Reading the log once

A starting node scanned its log to index it, and the restore read it again. Two nodes with 18.5 GB of
files, mostly log, recovered in 42 s, of which the scan took 16.5 s; a sequential read took 21 s. A full
segment now ends with an index. Damage inside such a segment is found by the restore instead of at
start, as it always was for checkpoints. With the index, one node with 62% log restarted in 1.6 times its
sequential read on the same machine.
