# When a worker flushes

A worker handles all ready input and then writes once to each connection, so batches grow with the
load. Two other policies were built in fb06075; `idle_polling.md` describes the method.

| Policy | 250k: p50 ms | 250k: p99 ms | 250k: cores | 250k: TCP segments/s | 1.2M: p99 ms | 1.2M: cores |
|---|---|---|---|---|---|---|
| **Each iteration, polling** | 0.54-0.61 | 1.21, 1.51, 1.46 | 23.4 | 667,000 | 4.0, 9.7, 4.3 | 23.4 |
| Each iteration, sleeping | 1.47-1.53 | 3.49, 4.13, 4.38 | 11.3 | 386,000 | 6.5, 9.9, 7.2 | 19.2 |
| At most every 200 us, sleeping | 1.34 | 2.56, 2.58, 2.56 | 8.2 | 370,000 | 4.2, 4.7, 4.6 | 16.3 |

The interval was expected to trade latency for CPU time. Against plain sleeping it improved both.
Polling is still twice as fast at 250,000 tx/s, so the interval stays behind
`network.batch_interval`, off by default. In these runs it also applied to the generator's
connections; it now applies only to workers.

Writing to nodes before clients was meant to start replication earlier. With one generator thread at
250,000 tx/s, p99 was 4.77, 1.62, 1.42 ms, against 33.8, 1.26, 1.53 ms in arrival order (the host was
busy in the first round). cb6520a removed it.

## On a slow network

Four nodes and a generator on five 4-core virtual machines with a round trip of about 3 ms and TLS; 20,000 subscribers;
40,000 tx/s for 5 s on d5523b0. The variants ran in turn, three times, each on a new cluster and without an error.

| Variant | p50 ms | p99 ms |
|---|---|---|
| **Each iteration, polling, io_uring** | 5.7, 12.7, 7.9 | 15, 92, 45 |
| Sleeping | 6.6, 10.0, 9.5 | 23, 54, 38 |
| Sleeping, at most every 200 us | 10.5, 9.4, 8.6 | 28, 67, 42 |
| Polling, one system call for each socket | 14.8, 9.0, 7.9 | 69, 53, 25 |

The network's variation hides any difference, so the defaults stay. Near saturation the flush policy does matter on that
network: see [scaling.md](scaling.md).

## Links that take turns

The guess was that an iteration's 30 writes delay every step of a transaction, and that writing to a few links between reads would halve
the latency. 711382c built that. Worst p99 in ms on 24 nodes ([method](log_thread.md#method)), with and without pinned background threads:

| Paced links in an iteration | `charging`, 500,000 tx/s | 650,000 | `telco`, 2.6 million |
|---|---|---|---|
| **All** | 5.1, 5.1, 4.6, 4.2 | 7.8, 9.9, 9.7, 6.0 | 5.0, 4.4 |
| 8 | 4.3, 4.2, 5.2, 4.5 | 6.5, 9.7, 10.4, 10.6 | 4.4, 4.8 |
| 4 | 4.6 | 7.7 | |

Shorter iterations have smaller batches: at 650,000 tx/s the user time rose from 17.0-18.6 to 18.5-19.3 µs, which took back the gain. The
commit "Write to all paced links in each iteration again" removed it.
