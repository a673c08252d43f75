# The CPU cost of a transaction in a worker

## Profile

`perf record` on three of 24 nodes under `telco` at saturation (2 million subscribers) put 37% of
the worker threads' samples in the kernel, 53% in tessdb and 10% in the C and C++ libraries. The
largest symbol was `HashIndex::find_slot`, at 6.8% of the process. The primary already prefetched
the rows of a batch, but backups applied records one by one, and hint lookups were answered on
arrival. Both now prefetch. That gain was not measured: the machine was too busy for cache effects.
No function of `src/engine/transaction` or `src/engine/partition` exceeded 1%.

## Microbenchmark

The former `transaction_service_benchmark` ran batches of 64 requests without sockets, with all
rows in the cache. A figure covers the primaries, the backups and the test network. These are
medians of seven alternating runs, in nanoseconds, at a load average of about 30. The minimum of a
series was up to 28% below its median, so small differences mean nothing.

| Version | Read | Debit | Two-partition read | Transfer |
|---|---|---|---|---|
| First | 668 | 1,544 | 4,913 | 8,668 |
| B-trees and inline vectors for prepares, decisions and timers | 670 | 1,334 | 4,173 | 8,193 |
| and `[[gnu::flatten]]` on the codec of plain aggregates | 596 | 1,225 | 3,947 | 7,269 |

- The second row does not touch the debit's path, so its 14% there is the noise level, and that
  change shows no gain by itself.
- At `-O2` the compiler left a call for each nested aggregate and for `Buffer::extend`. Flattening
  gained 5% to 11% here and 9% to 21% in a second series.
- `malloc` and `free` were 22% of a transfer. A larger thread cache
  (`GLIBC_TUNABLES=glibc.malloc.tcache_count=10000`) did not make a transfer faster.
- Callgrind shows no allocation for each request on the single-partition path.

Multi-partition transactions are 5% of `telco` and about a quarter of this cost. Pooling their
objects is the next step if that matters. At 50,000 of them a second on one home, that worker used
93% of a core, 55% of it in the kernel.

## Trying to halve the user time

The goal was missed. At 2.2 million tx/s the profile is flat: only row lookups and copies exceed 1% of the
samples each, and the allocator has under 1%. Three quarters of the samples of the prefetch function fell
just after a prefetch instruction, which suggests that a prefetch stalls on a TLB miss and overlaps only
with its close neighbours. So `RowPrefetcher` computes all hashes first and prefetches in tight loops.

`storage_benchmark --benchmark_filter=mix.*:4` runs a random mix in batches of four. Separate runs differed
by 60%, so all versions ran at the same time on one CPU, on each of five CPUs. That inflates all figures.

| Version, each including the previous | CPU time of a transaction, ns | Gain in the median |
|---|---|---|
| Before | 1,548, 1,556, 1,604, 1,606, 1,524 | |
| `RowPrefetcher`, with the keys kept from routing | 1,250, 1,236, 1,394, 1,388, 1,216 | 20% |
| Compare only assigned columns, inline column reads, cache tables | 1,184, 1,127, 1,236, 1,170, 1,133 | 6% |
| `-O3` with link-time optimization | 1,152, 1,118, 1,212, 1,131, 1,121 | 3% |

The cluster does not confirm the total. These profiles, in microseconds for each transaction, were taken 70
minutes apart and include unrelated changes. In the later two, the workers lost their CPUs for over 2 ms 5
to 20 times as often, and in one the cost of copies doubled within the run.

| 24 nodes, 2.2 million tx/s | Hash lookups | B-tree | Copies | Event loop | Other user time | Kernel, with polling |
|---|---|---|---|---|---|---|
| Before | 0.53 | 0.14 | 0.23 | 0.61 | 2.18 | 6.78 |
| After, two runs | 0.38, 0.41 | 0.21, 0.20 | 0.39, 0.38 | 0.89, 0.84 | 2.53, 2.43 | 6.26, 6.55 |

A B-tree with prefetching and pools for two-phase commit were not built, because each could save only about
1% of a worker's time. The samples, 0.4 ms apart, show no long run in a function that grows, compacts or
frees a container. Pauses below about 1 ms are invisible to that method.

## Outcome bitmaps

A bitmap of all outcomes would need an update for every write. Sequences are dense and nearly all
commit, so a session stores its highest sequence and bitmaps of only the gaps and the aborts. An
in-order commit is one increment. `OutcomeTableTest` checks that the encoded size stays below 0.25
bytes for each outcome, even if half of them abort.
