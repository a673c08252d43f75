# Client: batching, CPU cost and overload

All figures come from a 32-core machine that other work kept at a load average of 40 to 110. CPU times
are usable; tail latencies are not.

## Batching and flush policy

A system call and a wake-up cost far more than a transaction, but a fixed flush interval delays an idle
client. Measured with `telco` on 6 nodes, one generator thread and 3 s runs. `bench` normally disables the
library's delay, so the third row used a build that enabled it, with `--batch-us 0`.

| Policy | p50 ms at 2,000 tx/s | p50 ms at 150,000 tx/s | Generator cores at 150,000 | Server cores at 150,000 |
|---|---|---|---|---|
| Send at every poll | 0.27, 0.34, 0.35 | 0.20, 0.21, 0.22 | 0.95 to 0.98 | 5.4 to 6.0 |
| Fixed 250 µs (one run) | 0.39 | 0.62 | 0.79 | 4.8 |
| 4 µs for each unanswered request, at most 250 µs | 0.28, 0.32, 0.36 | 0.43, 0.59, 1.34 | 0.75 to 0.87 | 4.3 to 5.0 |

The proportional delay is the default: it saves about 17% of the CPU under load and costs an idle client
nothing. It did not improve latency here: p99 at 150,000 tx/s was 13 to 19 ms with it and 6 to 8 ms
without. The constants need a measurement with 24 nodes on a quiet machine.

## CPU cost

The first version gave each call its own result, parameter and hint buffers. That looked free, because
nothing was allocated in the steady state. But a client with a backlog missed the cache on each buffer, so
it got slower as it fell behind. `client_core_benchmark`, ns for each transaction, range of three runs:

| Version, each including the previous | 256 pending | 4,096 | 131,072 |
|---|---|---|---|
| Buffers in each call | 429 to 634 | 979 to 1,972 | 3,637 to 4,447 |
| Shared result and hint objects, inline parameters | 502 to 640 | 681 to 1,138 | 1,537 to 1,768 |
| Prefetching of calls and slots within a batch | 399 to 664 | 464 to 828 | 1,277 to 1,562 |
| Prefetching of the hint at submission | 509 to 521 | 585 to 751 | 1,353 to 1,875 |

The last step is within the noise. With 256 pending, 4 million transactions made 1,572 calls of `malloc`,
including the set-up. One saturated `bench` thread rose from 221,000 to 337,000 tx/s (one run each), which
is 2.5 µs for each transaction, including the generator and the kernel.

## Overload

- A limit on pending requests alone let the completed rate fall to zero at 1.2 million tx/s with a 500 ms
  timeout. A request can expire in a socket, where the worker cannot see its age, and each expiry admits
  another. A window on unanswered requests would also count lock waits and durability waits. So the window
  counts unread requests: a Ping follows every 256, and at most 8 may be unanswered.
- A saturated client began to forward requests, which added load. It had counted the time of its own long
  polls as silence of the workers. That time no longer counts.

## Operation matrix

`operation_benchmark --benchmark_min_time=0.05` on 4 nodes, one run before the fix below and without a
warm-up. Wall time in µs for each transaction:

| Operation, row size, operations | Blocking | Caller-driven blocking | Asynchronous | Caller-driven asynchronous |
|---|---|---|---|---|
| read, 100 B, 1 | 816 | 547 | 2.7 | 1.9 |
| read, 100 B, 100 | 1,909 | 1,523 | 97 | 92 |
| read, 100 B, 10,000 | 93,030 | 82,852 | 80,625 | 82,928 |
| read, 64 KiB, 1 | 870 | 789 | 55 | 40 |
| read, 64 KiB, 100 | 37,068 | 19,697 | 23,110 | 20,342 |
| read by unique key, 100 B, 1 | 471 | 772 | 6.2 | 4.4 |
| update, 100 B, 1 | 606 | 340 | 1.9 | 1.7 |
| update, 2 KiB, 1 | 548 | 355 | 4.8 | 3.2 |
| optimistic update, 100 B, 1 | 774 | 1,183 | 13 | 10 |

The worst gap was 8 µs for each of 10,000 operations against 1 µs for each of 100: every participant
compiled a program above 16 KiB on every execution. With those programs in the workers' cache, alternating
runs of the blocking read took 25, 24 and 18 ms instead of 98, 73 and 77 ms, and the update 28, 25 and
23 ms instead of 64, 70 and 62 ms.

Two gaps remain. A transaction of 100 rows of 64 KiB costs about five times as much for each row as one
of a single row. A blocking call through the internal thread takes about twice the CPU time of a
caller-driven one, because of two more wake-ups. Letting the blocked caller run the event loop would avoid
them, but other calls' callbacks would then run under that caller's locks, so it was not built.
