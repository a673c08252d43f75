# The cost of the generator and the client library

The work started at e5cb256. The goal was 1 µs for each transaction, so that the generator's queueing
would not set the tail at 2.5 million tx/s. **The cost goal is missed** (2.1 µs at that rate, 1.7 to 1.8 µs
saturated), but the generator is out of the tail. "Quiet machine" marks runs on an otherwise idle machine
with slower CPUs. All other figures are single runs of 3 to 9 s on a shared one, and only indicative.

## Profile

With 7 threads and batches every 300 µs, the kernel took 1.85 µs and user code 0.88 µs for each
transaction. There were 560,000 sends a second, of 4.5 transactions each, and a send with its receive cost
8 µs. The user profile was flat: no function had more than 1.2% of the time. Zipf tables, the ledger and
allocations, the first suspects, do not exist or do not appear.

| Change | Its own effect |
|---|---|
| Four-way hint cache | With 2 million keys in 4 million slots it keeps 96% instead of 79% (computed; a test checks 94%). A miss costs a round trip |
| The request after a hint miss waits for the next batch; pinned threads; one clock read for 32 answers | Measured only together, and with the cache: worst p99 2.5 ms instead of 4.9 |
| The prefetch of answered requests, which GCC had deleted as a call without effect | `client_core_benchmark`, three alternating runs: none with 256 pending; 508 to 589 ns instead of 735 to 1,051 with 4,096; 1,469 to 1,646 instead of 1,957 to 2,249 with 131,072 |
| Batches every 800 µs instead of 300 (at e5cb256) | Worst p99 3.9 ms instead of 4.9; p50 1.07 instead of 0.77. The default is now 600 µs at high rates |
| 6 threads instead of 7 | No gain on a free machine. With another program on the seventh CPU, that pinned thread fell 2.5 s behind |

The new `send_delay_ms` separates the generator's lag from the cluster's. At 2.5 million tx/s its p99.9 was
0.86 ms, the 600 µs of batching included, in a run with a worst p99 of 2.7 ms. So nothing stalls a thread
regularly. On the quiet machine, two saturated threads completed 1.06, 1.17 and 1.08 million tx/s at 82a961b
and 0.81, 1.07 and 0.97 at e5cb256, alternately: a gain of 11% that is not clear of the noise.

| Tried and dropped | Result |
|---|---|
| 4 threads and 900 µs | 1.5 µs for each transaction, but saturated: p99 of 32 to 84 ms |
| Busy polling (quiet machine) | Worst p99 5.5, 5.4, 12.5 ms against 5.4, 5.3, 11.1 |
| Reading only once for each batch (quiet machine) | 4% less CPU; worst p99 6.1, 33, 49 ms |
| Huge pages for the heap | The same user time, and a start-up stall of 100 ms |

Not built: threads that serve only some nodes' keys. That would save about 1 µs, but the generator would
have to route `route_call` by a primary key that a real application does not know yet.

## The slow start

The first 200 ms match the first touch of the 64 MiB hint cache, at the 0.29 GB/s at which this virtual
machine obtains fresh memory. The handshakes add to that, and took a second with 1,000 clients.
`Client::warm_up` does both before the run. The highest latency at the start fell from 145 ms to between
14 and 55 ms. The rest is probably the growth of pools and buffers, and the cold hint cache.

## A collapse that looked like the client's

On the quiet machine, all six 30 s runs at 2.5 million tx/s failed, five with latencies fixed at half of the
timeout and saturated generator threads. The first guesses were a lock convoy and a step in the client that
is linear in the backlog. The cause was the disk: the durable epoch stood still for 8 s, so the cluster
refused writes. The client made it worse, because each of 262,144 pending writes was resent about 40 times;
`run_retries` and `send_request` led the profile, and reads starved. `RetryQueue` now resends one request
each millisecond for such a partition. A unit test checks that count; no cluster run isolates the gain.

## 1,000 clients

A transaction cost 32 µs, two thirds of it in the kernel, and the profile showed first accesses to cold
sockets and client state. So 250,000 tx/s needed all 8 free CPUs. Above 15 ms, probes add to that load.

| Change | Result |
|---|---|
| No separate acknowledgement to a home that has writes (about 100,000 packets a second); `Client::flush` instead of a poll | Still saturated: p50 19 ms |
| 64 threads pinned over all CPUs, beside the polling workers | 145,000 tx/s. Dropped |
| Huge pages for the heap; busy polling | p99 105 ms; 51 to 96 ms. Dropped |
| Batches of 4 arrivals instead of 1,024, so that a client is still cached when its reply is read | p50 0.3 ms |

| Quiet machine, alternating; the slower process | p50 ms | p99 ms |
|---|---|---|
| e5cb256 | 30.7, 20.5, 22.0 | 239, 58, 66 |
| 82a961b | 0.34, 0.30, 1.18 | 86, 49, 81 |

The tail did not improve. It equals the send delay to within 1 ms: the threads are over 90% busy, so any
interruption takes long to drain. More CPUs for the clients should remove it, which was not measured.
Sharing connections among a process's clients would too, but would no longer test 1,000 clients.

## The worst gap between operations

An optimistic update of 100 rows took about four times as long as a read and an update of them. Each
statement decoded its program, copied it and encoded it again. Statements now share the decoded program
until they change it. Quiet machine, alternating, caller-driven asynchronous calls, µs for each transaction:

| | 1 row | 100 rows |
|---|---|---|
| e5cb256 | 6.8, 6.1, 7.2 | 600, 475, 532 |
| 82a961b | 5.3, 4.3, 4.1 | 171, 156, 167 |

A commit of several statements still encodes their combination. Inserts of 10,000 rows seemed to be a
larger gap, but the benchmark had timed their first execution, which compiles the program. The largest
remaining gap is 100 rows of 64 KiB, where workers spend a quarter of all samples in `memmove`.
