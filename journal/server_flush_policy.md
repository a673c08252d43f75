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

Not measured: these policies with a round trip of 1 ms. The machine's kernel had no `netem`.
