# Raising the headline rate

Speed work started at 75d4432. [baseline.md](baseline.md) has the alternating comparison with the
`baseline` tag. The figures below are single runs of 3 to 6 s with 24 nodes and 2 million subscribers on
a virtual machine with 32 vCPUs, two of which ran tests in the first table. They guided the work; they are
too noisy to prove small gains.

## Roofline

A telco transaction costs a worker about 4 µs of user time (primary and backup together; 21% of 32 cores
at 1.7 million tx/s) and about as much in the kernel. The generator costs 2.3 µs. With 24 cores for the
nodes and 7 for the generator, that bounds the rate near 3 million tx/s, which is where it saturates. The
profile is flat: the top symbols are the row and index cache misses, at 2% each. The design's bare
messages cost 1.6 to 3 µs; the difference is mostly the 5% of transactions with two partitions, whose
messages cross 552 links and are hardly ever batched.

## The tail was scheduling

At 1.2 million tx/s the machine had idle cores and still a p99 above 20 ms. `schedstat` showed a worker
waiting up to 21% of the time for a CPU.

| Change, at 1.2 million tx/s | Longest wait share of a worker | Typical p99 of a 250 ms interval |
|---|---|---|
| Workers sleep between 200 µs batches and are pinned; generator free | 21% | 20 ms |
| Generator confined to the other CPUs | 4% | 11 ms |
| Workers poll; a node's other threads float over the workers' CPUs; Reno | 21% | 9 ms |
| The same, with workers in `SCHED_IDLE` | 9% | 3 ms |
| Each whole node on one CPU, normal priority (at 1.5 million) | 10% | 4 ms |

The scheduler stacks the control and disk threads of many nodes on a few workers' CPUs. `SCHED_IDLE`
spreads them, but would let any other program starve a worker. So a node of a local cluster that fills
the machine pins itself. The cost: one busy program on a node's CPU halved the cluster's throughput,
because that node cannot move. Clusters that need at most half of the CPUs are not pinned.

With 8 generator threads the worst type's p99 at 2.5 million tx/s was 11.2 and 12.6 ms, and with 7 it was
12.4 and 10.4 ms. Seven is the default because CPU 0 had gaps of up to 23 ms in the profiler's samples.

## Tried without a clear gain

The first three were adopted later, when a quieter machine could separate them from the noise.

| Change | Result |
|---|---|
| `-O3` with link-time optimization | About 10% less CPU in the microbenchmarks, within their noise; not separable on the cluster. Not adopted at first, because every test program repeats the optimization |
| Reno instead of BBR | Not separable from the host's noise |
| Generator batches of 600 µs instead of 300 µs | Worst p99 10.4 against 12.4 ms; the same p50 |
| Equal scheduler weights for the generator and the nodes | The generator got 6.6 instead of 5.6 cores; pinning made it moot |

## Wrong guesses

A generator's first 200 ms are slow. Huge pages for the hint cache left that at 215 ms, and reserving the
descriptor table left 60 to 170 ms. Both stayed, but most of the delay is unexplained. It lies within the
warm-up. [client_cost.md](client_cost.md) later found the cause.

## Memory

After a load, glibc's adaptive mmap threshold kept freed buffers resident: 2,850 B for each subscriber. A
fixed threshold gives 2,370 B. The load went from 6.9 s to between 8.6 and 11.1 s.

## From 1 to 2.5 million

The second round started at e5cb256. At 2 million tx/s, the kernel had 61% of the CPU time, with 1.3 TCP segments for
each transaction. So the work went into packets and stalls rather than the row store.

| Change | Effect |
|---|---|
| Reno, and 6 pinned generator threads with batches of 600 µs ([client_cost.md](client_cost.md)) | Worst p99 at 2 million tx/s from 11-33 to 3.5 ms. Measured together, and with other programs kept off those CPUs |
| One round for two-partition reads, and fewer commit messages | [two_partition_messages.md](two_partition_messages.md) |
| Prefetching and cheaper column access | [transaction_cpu_cost.md](transaction_cpu_cost.md) |
| LZ4 for the log, and slower checkpoints ([redo_log_and_checkpoints.md](redo_log_and_checkpoints.md)) | Disk writes at 2.5 million tx/s from 950 to 270-435 MB/s. The former rate had been throttled, which ended every long run in a collapse. Before that was found, a lock convoy and then the generator were blamed |
| `-O3` with link-time optimization, three alternating runs of 10 s at 2.8 million tx/s | Worst p99 9.7, 5.4, 4.9 ms instead of 10.0, 7.0, 10.9; a lower p50 in all nine pairs of that comparison |
| 1, 2 or 4 for `max_batches_in_flight` | No clear difference |
| A node's other threads on its own CPU, the next group's, or the spare ones | 65% of a worker's stalls above 1.5 ms were bursts of its log thread. The next group's CPU was best in quiet runs, but a restoring node then slowed a healthy one, so only the control thread moved |
| Leases | Not adopted: [read_leases.md](read_leases.md) |

## The generator's threads share their arrivals

b3c2a9a passed on a machine with steady CPUs, but had a worst p99 of 11 to 15 ms on a busier host. The first guess was
that the host descheduled the virtual CPUs. Samples 1 ms apart refuted it: the gaps added up to 0.3 s in 33 s on 30 CPUs.
Instead single CPUs ran slower for a while. A generator thread had 0 to 15% of slack, so the slow one built a
backlog of its own arrivals while the others slept.

Now all threads draw from one Poisson sequence, in staggered turns. Three alternating runs of 7 s on the steady machine:

| 2.5 million tx/s | b3c2a9a | 9db70cb |
|---|---|---|
| p99 of the send delay, ms | 0.82, 0.77, 0.78 | 0.36, 0.36, 0.33 |
| Worst p99, ms | 4.99, 5.89, 4.93 | 3.89, 5.06, 2.96 |

On the busy host, the p99 of the send delay fell from 2 to 186 ms to under 0.5 ms. 9db70cb also reuses the huge page of a
log segment's buffer, which took the huge page faults of all nodes from about 8 a second to under 1. Its effect on the
latency was not measured separately.

Larger batches are now cheap for the generator, but gained nothing clear. Worst p99 at 3 million tx/s:

| Threads | Batch interval, µs | ms |
|---|---|---|
| 6 (kept) | 600 | 7.9, 8.7, 5.0 |
| 6 | 1,000 | 13.2, 5.8, 4.5 |
| 7 | 700; 1,050; 1,400 | 7.4, 9.3, 10.1; 6.3, 12.9, 4.3; 12.6, 14.4, 5.7 |
| 8 | 1,200; 1,600 | 22.0, 7.7, 10.2; 10.8, 9.6, 11.1 |

## What limits it now

The primaries of the hottest partitions. At 2.5 million tx/s they poll or sleep for about a fifth of the time, and their
profile is flat: 48% kernel, 38% user code of the worker and 7% the log thread, mostly LZ4. When the host slows one of
those CPUs for 100 ms, it has no idle sample left, and its group's latency rises to 30 to 60 ms. One percent of such time
decides the p99.

A last comparison on one cluster, six runs of 5 s each at 2.5 million tx/s, found no scheduling variant that helps. That
host was busy, so only large differences would show.

| Variant | Median of the worst p99, ms | Remark |
|---|---|---|
| Default | 11.1 | Range 5.9 to 35 |
| The generator of b3c2a9a | 55 | Three runs above 98 ms |
| Log threads in `SCHED_BATCH` | 11.5 | Epochs become durable later |
| Log threads at nice 10 | 12.5 | Epochs took over 1 s in two runs |
| Batches of 900 µs; 7 threads with 700 µs; with 1,050 µs | 9.8; 11.7; 9.3 | |

A second group of 60 s runs alternated b3c2a9a and the later code on two other machines. Worst p99 in ms:

| Wait of the virtual CPUs for the host in each series | b3c2a9a | With shared arrivals |
|---|---|---|
| 54 to 637 s | 117, 8.6, 2,671 with errors | 24, 25, 13 (cac3ba7) |
| 0.4 to 38 s | 45, 8.5, 4.99 | 10.4, 9.3, 5.12 (d5523b0) |

So sharing removes the generator's collapses but does not lower the floor, and 2.5 million tx/s needs a host that leaves
the CPUs alone. On the first of these machines, `tatp` at 3 million tx/s had 5.1, 6.3 and 27 ms with b3c2a9a, and 93, 141 and
18 ms with cac3ba7. Groups of 3 at 1.8 million had 3.7, 10.5 and 116 ms, and 1,434 (with errors), 12 and 16 ms.

On a third machine, with a wait under 4 s, d5523b0 had 4.58, 4.13 and 4.48 ms.

## Trying to double it

The goal was twice the rate of 0.1.0. **It is missed, and no gain is established.** docs/performance.md of commit 1446a4f has the
alternating runs of 62fa909 and 3910ef2.

Roofline, at 3.5 million tx/s on 32 vCPUs of an AMD EPYC of family 25: a transaction cost the workers 3.2 us of user time,
2.3 us in TCP (1.27 million segments a second at 6 us) and 0.5 us of logging. The generator needed 1.45 us of user time.
At 4.8 million that is 29 cores for the nodes, which have 24, and 7 for the generator before any system call. The worker
with the busiest key saturates first, while the others fill their time with small batches. So the kernel's half of the
profile overstates what fewer packets can gain; user time and balance matter more.

| Change | Own effect, in single runs of 4 s |
|---|---|
| [Profile-guided optimization](profile_guided_build.md) | The rate at 5 ms from under 2.5 to 3.0 million, at 0b23a07 |
| [Sleeping instead of polling](idle_polling.md) | None at 2.5 million |
| Six partitions for each worker, and the balancer | The busiest worker from 1.44 to 1.15 times the mean, but at 3 million a worst p99 of 18 ms (under `perf`) instead of 5.2 once the moves had ended, and over 250 ms during them |
| Huge pages for jemalloc's heap | 8.5 and 12 ms at 2.5 and 3 million with six partitions. Its control ran under `perf`, so this shows nothing. Not adopted |

The wrong guess was that short runs predict long ones. With one partition for each worker, 4 s at 3.0 million had a
worst p99 of 5.2 ms, but 60 s at 2.8 million had 5.2 to 15.6 ms, with stalls of 130 to 1,081 ms that 0.1.0 does not have
at 2.4 million. The long runs include checkpoints and a growing log; the cause was not looked for.

Not built: multishot receives, connections shared by a process's clients, one link for each pair of nodes, and
[the grid](scaling.md#a-grid-by-calculation). Nothing bounds the delay that a very large transaction causes; that needs an
execution that can be suspended ([transaction_work_limits.md](transaction_work_limits.md)).
