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

| Change | Result |
|---|---|
| `-O3` with link-time optimization | About 10% less CPU in the microbenchmarks, within their noise; not separable on the cluster. Not adopted: every test program would repeat the optimization |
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

## What limits it now

`read_balances` is the slowest type, because it reads its remote row twice. Validating the home instead
would save a round, but the home is the hot row and would often have changed. Not built. The other
candidates are prefetching in the B-tree (about 15% of a worker's user time when many sessions are open)
and fewer allocations in two-phase commit.

Leases were not built, so their gain was not measured in this code. The bare-message baseline suggests that
confirming reads costs one replica round trip of latency, and no extra packet once a batch has a write.
