# Where the log is compressed, and where background threads run

## Problem

Workers waited for a CPU about as long as their node's other threads ran, although CPUs were free. A trace of all iterations above
1.5 ms, matched with `perf` samples, showed the log thread on a worker's CPU for up to 3 ms at a time, and a prefault thread for 4 ms.

## Method

**Six nodes**: 8 virtual CPUs, `-O2`, 500,000 subscribers, three alternating runs of 4 s. A kernel thread of that machine stops a CPU for
5 to 10 ms twice a second, so its p99 is only a rough guide. **24 nodes**: 32 virtual CPUs of an AMD EPYC of family 25, `-O3` without a
profile, 1 million subscribers, `benchmarks.headline --duration 3` or `4` with `--no-ledger`. One configuration had a worst p99 of 5.3
and of 9.0 ms there, so single runs show only large effects. These runs are too short for periodic checkpoints.

## Each change

| Six nodes, 125,000 `charging` tx/s; each row includes the previous | Worker's user µs | Log thread's user µs | Worker's wait for a CPU, µs | Worst p99, ms |
|---|---|---|---|---|
| Before | 18.7, 20.1, 17.6 | 2.95, 3.18, 2.64 | 2.1, 2.5, 1.8 | 5.7, 9.2, 4.9 |
| Background threads on the spare CPUs; also polling, and links that take turns | 18.7, 19.3, 17.5 | 2.82, 2.97, 2.89 | 1.0, 1.2, 1.0 | 8.3, 5.6, 3.0 |
| The worker compresses up to 96 KiB in an iteration | 19.8, 21.1, 19.7 | 0.74, 0.72, 0.70 | 0.9, 1.1, 0.9 | 2.3, 2.8, 2.5 |

Compression in the worker saves at most 1 µs in all. Its gain is that the work comes in short pieces, and grows with the workers.

| Change | Its own effect | Kept |
|---|---|---|
| Background threads on the spare CPUs, 24 nodes | Worst p99 at 650,000 `charging` tx/s 6.5, 9.9, 10.4, 6.0 ms instead of 7.8, 9.7, 9.7, 10.6; at 2.6 million `telco` 4.4, 4.4 instead of 5.0, 4.8. These runs also differ by the shared chunks. If the generator needs all spare CPUs, it loses about one of eight | Yes; the gain is near the noise |
| The store shares the log's chunks instead of copying them | `append_committed` from 0.4 to 0.2% of the worker's samples. `memmove` did not clearly fall, because an entry that spans two chunks is still copied once | Yes |
| One wake-up of the log thread for each epoch | Not separable from the noise | Yes |
| Entries of 32 instead of 64 KiB | No clear change of time; 543 instead of 515 bytes on disk in the first pair | Only with more than two partitions for each worker |
| TLS decrypts into the input arena | None measurable: 26.9, 25.2, 24.6 µs against 27.5, 25.1, 24.2 | Yes; one allocation less for each read |
| jemalloc with `thp:always` | No gain on either cluster, and 30 to 50 MB more for each of six nodes | No |

## Why a node needs twice the microbenchmark's time

No virtual machine here has hardware counters, so this is an inference from three measurements.

- Batches are smaller. Six nodes needed 22 µs at 0.5 iterations for each transaction and 32 µs at 1.4, or about 10 µs for each iteration.
  The microbenchmark always has ten requests in one.
- The machines have almost no third-level cache to themselves. A dependent read within 4 MB took 110 to 210 ns, and within 512 MB
  260 to 430 ns. So whatever TCP, which runs for half of the time, evicts from the second level comes back from memory.
- The microbenchmark itself took 12 to 35 µs in nine runs on the same machine.

## What remains

- TCP's own send and receive functions are four fifths of a worker's system calls, and `epoll_wait` a twentieth. Multishot receives could
  save little, and were not built. Only fewer packets help.
- TLS adds about 5 µs to a `charging` transaction on six nodes and 10 µs on 24, where a TLS record has about one frame. Overloaded, six
  nodes completed 174,000, 199,000 and 212,000 tx/s instead of 242,000, 288,000 and 207,000. For `telco` it was 0.84, 1.03 and 0.98 million
  instead of 1.12, at least 1.20, and 1.10.
