# Memory allocation

## Problem

A copy of 10 GB took 30 s, and loading those rows on two nodes took 155 s. The guess was the first
touch of row memory, for both. `perf` confirmed it for the copy, and found another cause for the load:

| Thread | Share of its samples |
|---|---|
| Joiner's worker, copy | 47% in faults of new 2 MiB row pages |
| Source's worker, copy | 28% in small faults, `munmap` and `madvise` |
| Either worker, load | 50% in small faults and `munmap`; 15% in faults of row pages |
| Log thread, load | 66% in small faults and `munmap` |

The small faults came from an earlier fix. `M_MMAP_THRESHOLD` was 256 KiB, so that glibc would return
the buffers of a load (row_store.md). Every larger buffer was then mapped, faulted and unmapped, and
setting that option also fixes the trim threshold at 128 KiB.

## Measurements

The development machine returns free memory to its host after 2 s. Touching such memory runs at
0.29, 0.5, 1.0, 2.1 and 3.5 GB/s on 1, 2, 4, 8 and 16 threads, and one huge page blocks for 7 ms. Memory
that was just freed runs at 27 GB/s, so each figure depends on what ran before. These are single,
indicative runs on two nodes:

| Version | Subscribers | Load, subscribers/s | Copy, GB/s |
|---|---|---|---|
| Before | 1,000,000 | 38,000 | 0.52 |
| Four prefault threads, and prefetched index entries | 500,000 | 51,000 | 1.38 |
| jemalloc alone | 500,000 | 88,000 | 0.75 |
| Both | 1,000,000 | 115,000 | 0.91 |

## Decisions

- **jemalloc with a background thread and a decay of 1 s.** glibc can keep freed memory or return it at
  once, but returning it later needs `malloc_trim`, which holds the worker's arena lock; that was not
  built. Resident memory after a load is unchanged, at 2,370 B for each row.
- **`oversize_threshold:0`.** jemalloc purges blocks from 8 MiB at once by default. Small faults were
  still 30% of a loading worker, and fell to 6% with this option.
- **Prefault threads.** The reserve doubles at each miss, up to 32 pages, and is one page when idle.
  After a miss the worker takes the fault itself, because a thread that it waited for might not be
  running. Four threads supply 1 GB/s of cold memory, while the disk reads 2.3 GB/s: a restart took 3.2
  times a sequential read. There are now up to twelve.
- **Huge pages for disk buffers above 256 KiB.** The device takes 254 segments in a request, fewer than
  the small pages of 1 MiB. In a stand-alone test with two threads, direct reads rose from 2.4 to
  5.2 GB/s and writes from 1.4 to 2.1 GB/s.

With all of them, a quiet machine that keeps its memory copied 10.2 GB in 7.8 s. The development machine still took
20.8 s, and a restart 2.2 to 2.8 times a sequential read. Each page had its own `mmap`, which waits for the faults in
progress and so serialized the prefault threads. With mappings of 256 MiB (37ccbc1), that machine took 9.4 s, and 0.8 to
0.9 times the read. Those are single runs, hours apart.
