# The CPU cost of a transaction in a worker

## Profile

`perf record` on three of 24 nodes under `telco` at saturation (2 million subscribers) put 37% of
the worker threads' samples in the kernel, 53% in tessdb and 10% in the C and C++ libraries. The
largest symbol was `HashIndex::find_slot`, at 6.8% of the process. The primary already prefetched
the rows of a batch, but backups applied records one by one, and hint lookups were answered on
arrival. Both now prefetch. That gain was not measured: the machine was too busy for cache effects.
No function of `src/transaction` or `src/partition` exceeded 1%.

## Microbenchmark

`build/release/transaction_service_benchmark` runs batches of 64 requests without sockets, with all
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

## Outcome bitmaps

A bitmap of all outcomes would need an update for every write. Sequences are dense and nearly all
commit, so a session stores its highest sequence and bitmaps of only the gaps and the aborts. An
in-order commit is one increment. `OutcomeTableTest` checks that the encoded size stays below 0.25
bytes for each outcome, even if half of them abort.
