# The slowest 1% on one machine

The targets for 24 nodes on one quiet machine are a worst p99 of 1.5 ms for `telco` and 2.5 ms for `charging` at 250,000 tx/s, and of 5 ms for `telco` at
2,400,000. Release 0.5.0 had runs of 8.7 ms at that rate, and one of 1,081 ms (KB37).

**One cause is fixed, which acts only after a disk has lagged. The steady latency and the CPU time are no better than in 0.5.0.**

## Result

32 vCPUs of an AMD EPYC of family 25, 2 million subscribers, profile-guided builds, three alternating runs. The new build is 238c99f7 with the change below.
No request failed, and `bench verify` passed. The runs are shorter than the 60 s of earlier tables, and at 250,000 tx/s they had no checkpoint.

```sh
scripts/benchmark_timeline.sh --rate 2400000 --duration 30 --columns 3
scripts/benchmark.sh --rate 250000 --runs 1 --duration 15
scripts/benchmark.sh --rate 250000 --runs 1 --duration 25 --workload charging
```

| Worst p99, ms | Target | 68478ebf | New |
|---|---|---|---|
| `telco`, 250,000 tx/s | 1.5 | 1.33, 1.38, 1.40 | 1.31, 1.36, 1.38 |
| `charging`, 250,000 | 2.5 | 2.18, 2.37, 2.13 | 2.27, 2.34, **3.14** |
| `telco`, 2,400,000 | 5 | 3.46, 3.73, 3.33 | 3.65, 3.70, 3.66 |
| ... p99 of its worst second, all types | | 4.2, 6.2, 4.8 | 3.6, 3.9, 4.9 |

The miss of `charging` was not traced. Its median and its user time were also the highest of the six runs. An earlier build of the same day, without the change,
had 2.45, 2.27 and 2.26 ms in runs of 5 s.

## Where the time goes

A temporary patch logged each iteration of a worker above 1.2 ms, and those were matched with `perf` samples of its CPU. Three runs of 4 to 12 s at d994f525,
with a profile. One run of 0.5.0 looked the same.

| | `telco`, 250,000 | `charging`, 250,000 | `telco`, 2,400,000 |
|---|---|---|---|
| Typical request; slowest 1%, ms | 0.64 to 0.66; 1.19 to 1.25 | 1.11 to 1.26; 2.08 to 2.26 | 1.24 to 1.48; 2.74 to 3.20 |
| The p99 of the median interval of 10 ms | 1.1 to 1.2 | 1.9 to 2.1 | 2.5 to 2.9 |
| The generator's send delay, p99 | 0.31 | 0.29 | 0.31 to 0.34 |
| Polling share of the median worker | 66 to 69% | 15 to 16% | 13 to 19% |
| ... of the leader's worker | **8 to 13%** | **0** | **0** |
| Stalls above 1.2 ms each second, of all workers together | 0.2 to 4 | 2 to 5 | 10 to 16 |
| ... above 4 ms | 0 to 1.2 | 0 | 0.9 to 2.8 |

Nine tenths of the p99 are present in an ordinary interval, so stalls matter little while the disk keeps up. The stalls were:

| Length | Samples |
|---|---|
| Up to 2.5 ms | 7 to 35% a control thread on the worker's CPU. In `charging` also the disk's interrupts on the last CPU |
| Longer, at 2,400,000 tx/s | In two of four profiles, 61 and 78% in the spin locks of a file's truncation. In the other two, 86 and 90% of the samples were missing, which suggests the host |

## The crash mirror's release

A [mirror](process_crash.md) grows while the disk lags. It then shrank by 4 MiB twice a second. All workers did so in the same epoch, and each stopped for about 5 ms,
probably on the locks of the kernel's page lists. That is 1% of the time. A worker now frees 256 KiB with each epoch update.

The change alone: `telco` at 1,900,000 tx/s without a profile, on a busier host. All syncs were held for 0.8 s, and the variants alternated on one cluster.

| After the disk's stall | 4 MiB twice a second | 256 KiB for each update |
|---|---|---|
| Stalls above 2 ms within 4.5 s | 311, 236, 145 | 128, 41, 79 |
| Their sum; its share in spin locks | 3.6 s; 52% | 0.75 s; 13% |
| The highest p99 of a half second, from 2 s after the stall's start, ms | 16.8, 17.0, 15.0 | 8.3, 4.5, 5.9 |

The third stall of the new variant refused no write, so it was milder. `ReleasesABurstInSmallStepsAndKeepsNewRecords` checks the size of the steps.

## The leader's receipts

Each of 22 workers asks the leader's worker for a [receipt](write_guard.md) every 288 µs, so that worker has no spare time. Variants alternated each second on a host
with steal time, without a profile. Each figure is the median p99 of intervals of 100 ms, in ms.

| Variant | `telco`, 250,000 | `charging`, 250,000 | `telco`, 1,900,000 |
|---|---|---|---|
| Unchanged | 1.70, 3.04, 1.43 | 3.66, 3.81, 2.59 | 3.81, 6.88, 6.08 |
| One request for each round trip instead of two | 1.48, 2.54, 1.98 | 3.55, 4.13, 2.82 | 3.52, 8.32, 4.16 |
| Every 500 µs | 1.92, 1.77, 1.76 | 3.71, 2.86, 2.80 | 3.68, 10.4, 3.41 |
| Every 800 µs | 3.41, 2.32, 2.16 | 4.42, 3.02, 2.94 | 3.49, 7.81, 4.00 |
| Every 1,200 µs | 3.10, 1.97, 2.71 | 4.19, 3.18, 2.98 | 5.60, 5.18, 3.56 |
| No receipts, which breaks P5 | 3.39, 1.88, 1.57 | 2.77, 2.37, 2.13 | 9.47, 5.06, 2.72 |

No interval gains more than the noise, so none was kept. Without receipts, the median of `charging` fell from 1.74, 1.74 and 1.49 ms to 1.19, 1.13 and 0.99.

## CPU time of `charging`

| | 68478ebf | New |
|---|---|---|
| Instructions of `charging` in `transaction_benchmark`, with the client, a few commits earlier | 55,327 | 55,813 |
| ... of `telco` | 20,342 | 20,259 |
| The nodes' user time in the `charging` runs above, µs | 24.2, 25.4, 23.8 | 25.1, 24.6, 26.6 |

So the fixes added 0.9% of instructions, spread over many functions with under 100 each. The user time is 4% higher on average, with overlapping ranges.

One profile of four nodes with two workers and TLS, at 80,000 tx/s on six shared cores:

| Part | Share |
|---|---|
| Workers; multiplexers; disk threads; control threads | 79; 13; 5; 2% of the nodes |
| The kernel | 36% of the workers, of which 16 points are context switches and spin locks on these crowded cores |
| `memmove` | 3.8%. No caller has a tenth of it |
| `HashIndex::find_row` | 2.0%, mostly cache misses in dependent executions |
| `encode_record_deltas`; the mirror's copy | 1.5; 1.0% |
| Any other function of tessdb | Under 1% |

Nothing was removed, because no item is as large as the noise of these machines.

## What stands in the way

- **A stall of all disks of a group refuses writes.** With syncs held for 0.8 s, five of six trials on 24 nodes had a p99 of 350 to 520 ms for a second. On two nodes, the counter
  was `disk_overload_refusals_total`, and 0.5.0 did the same in three of four trials. The limit of the backlog falls with the square of the stall, down to 4 MiB, because a
  disk that stays slow must not get more than it can sync ([RES15](bugs/RES15.md)). On one machine, all nodes share the disk. This may be KB37, which did not recur.
- **Receipts cost a third of the median of `charging`,** and leave the leader no time to work off a backlog. Clients cannot confirm a connection as they confirm liveness, because the commit waits for it.
- **The CPU profile is flat.** A large gain needs fewer records for each handoff ([handoff_cost.md](handoff_cost.md)).

## Wrong guesses

- Stalls were expected to set the p99. They do so only after a disk has lagged.
- The refusals during a disk's stall were first blamed on the mirror's new throttle. It never engaged on two nodes.
