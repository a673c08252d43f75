# The cost of executing and applying a program

## Problem

The targets need [the microbenchmark](request_path_cost.md) to halve. Binding, execution, application and their cache misses were
about half of the workers' time. **The goal is missed.** The changes below gain 11% for `telco`, 4% for `charging` and 13% for
`policy` in the workers, and about 20% in the client. Loops over an ordered table gain a third.

## Method

A virtual machine with four AMD EPYC CPUs, `-O2`, 100,000 subscribers. The host's other load changed the same run by a factor of
up to four, although steal time stayed below 4 s in each series. So all versions load first and then alternate on one CPU in slices
of 40 ms. Without pinning, the noise was 10%. A percentage is the median of three such rounds, and under 2% is noise.

## Each change alone

| Change | `telco` | `charging` | `policy` | Elsewhere | Kept |
|---|---|---|---|---|---|
| Codec: one capacity check for a value, decoders in registers, inline copies of short keys | -2.4% | -1.0% | -2.7% | Client -9% | Yes |
| A B+ tree whose lookups descend together; prefetch whole rows | -0.8% | +1.1% | -5.1% | | Yes |
| An update decodes once and writes its before-image directly | -2.1% | -0.6% | -0.9% | | Yes |
| Routing keys are planned at compile time and shared | -1.8% | -1.4% | -2.6% | Client -5% | Yes |
| A written row holds only its assigned columns; results are encoded once; operations share keys | -5.2% | -2.6% | -2.2% | | Yes |
| A tree node omits the common prefix of its keys | | | | `record_event` -38%, `consume_bundles` +4% | Yes |
| Prefetch the unique key entries of a step | | | -3.3% | `release_address` -5% | Yes |
| A counting sort orders a hash segment for checkpoints, scans and expiry | | | | 46 to 48 ns for a row instead of 80 to 93 | Yes |
| Client: arguments in place, hints prefetched in batches, no atomic counts; generator: no `pow`, sessions prefetched in batches. Measured only together | | | | Client -10% for `telco`, -14% for `charging` | Yes |
| With a profile: `-mstringop-strategy=libcall -fno-tree-slp-vectorize -fno-plt`. Measured only together | -4.8% | -5.3% | | | Yes |
| No union in `ValueView`, no `optional` around a row source, hot members together | +1.8% | -0.5% | | | No |
| Prefetch an index entry as soon as its key is bound | -0.6% | +1.7% | | | No |
| Prefetch the compiled program before it runs | +1.5% | -2.3% | | | No |
| jemalloc with `thp:always`, with a profile | +0.7% | +1.1% | | | No |

`-O3`, link-time optimization and a profile together gain 17% for `telco` and 8% for `charging` over `-O2`.

## Before and after

Worker µs in three rounds. "After" also has the changes of the handoff and of the log from the same period. Among those, workers
now compress the log, which the log thread did before. That adds about 0.3 µs to `telco` and over 1 µs to `charging`, and is the
likely reason why the types with large values are slower.

| Type | Before | After |
|---|---|---|
| **`telco`** | 3.83, 4.84, 3.08 | 3.47, 4.09, 2.81 |
| `get_profile` | 1.46, 1.64, 1.03 | 1.09, 1.23, 0.77 |
| `reserve_credit` | 4.90, 7.13, 4.01 | 4.12, 5.74, 3.28 |
| `settle_call` | 3.93, 5.88, 3.19 | 3.09, 4.72, 2.62 |
| `update_profile` | 7.39, 4.33, 4.44 | 9.39, 5.36, 5.37 |
| **`charging`** | 39.56, 9.37, 9.73 | 28.09, 8.53, 8.99 |
| **`policy`** | 5.75, 6.04, 8.93 | 4.99, 5.34, 6.74 |
| `consume_bundles` | 6.58, 7.25, 9.91 | 4.43, 4.86, 6.13 |
| `replace_state` | 4.65, 3.54, 5.03 | 4.71, 3.98, 5.59 |
| `record_event` | 8.65, 8.94, 9.19 | 5.99, 5.81, 6.22 |
| `update_counters` | 9.82, 10.65, 12.90 | 9.19, 10.36, 11.93 |
| Client, `telco` | 1.29, 1.56, 1.08 | 1.04, 1.25, 0.88 |
| Client, `charging` | 4.81, 1.13, 1.13 | 3.39, 0.85, 0.86 |

`record_event` and `update_counters` were written after the first five changes, which gained nothing for them. The first one's text
keys share 15 bytes, so every comparison in the tree read a row; that led to the node prefix. The second is still untuned: its
secondary index is a library B-tree without prefetching, and takes about 3 µs.

## Wrong guesses

- Steps were not the limit. The first five changes removed about 15% of all instructions, and `charging` gained 4%.
- The profile showed stalls where GCC copies a struct that it has just stored. Removing them gained nothing, probably because they
  only waited for earlier stores that missed the cache.
- Larger batches do not help `charging`: 30 requests for each iteration cost 28% more than 10, while `telco` gained 9%. That suggests
  that the bytes that an iteration touches set the limit.
- Bytecode was not built, because all expressions take about 50 ns of `telco` and 200 ns of `charging`.

A random read of 1 GB takes 260 ns here. In a tight burst of 8 prefetches it takes 42 ns, and of 32, 14 ns. So a batch costs about
300 ns for each dependent stage whatever its size, and each backup partition pays for its own stages.

## What remains

- Backups of several partitions, and hint requests, could share one prefetch window.
- Rows with derived keys are not prefetched, except for one at the decider. That is about 3% of `charging`.
- A primary still decodes and looks up its own write set again when it applies it.
- With sockets, a generator thread at 300,000 `telco` tx/s spent half of its time in the kernel.
