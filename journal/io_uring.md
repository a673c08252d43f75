# epoll against io_uring

An iteration of a worker or a load generator reads and writes up to 30 sockets. Commit fb06075 added
a variant that still takes readiness from epoll, but submits all reads in one io_uring call and all
writes in another. `idle_polling.md` describes the method; here the two variants alternated five
times, with 8 generator threads at 2 million tx/s.

| p99 ms | One system call for each socket | io_uring batches |
|---|---|---|
| 250,000 tx/s | 1.25, 1.51, 1.55, 1.22, 1.02 | 1.38, 1.28, 1.06, 1.03, 1.00 |
| 1,200,000 tx/s | 4.70, 3.62, 4.00, 3.49, 3.41 | 4.03, 3.34, 3.12, 3.25, 3.15 |
| 1,200,000 tx/s, earlier series | 4.02, 9.66, 4.32 | 3.30, 3.95, 3.54 |
| 2,000,000 tx/s | 15.9, 9.2, 36.4, 8.6, 6.8 | 10.6, 8.4, 8.6, 10.7, 6.6 |

io_uring was expected to lose, because it is about 10% slower in a plain echo test. It won all eight
pairs at 1.2 million tx/s, by 7% or more. At the other rates the difference is within the noise.

It is the default. cb6520a replaced the prototype with `SocketBatch`, which avoids the prototype's
extra copy; the figures above are the prototype's. Plain system calls remain for batches of one,
where io_uring is unavailable, and with `network.use_io_uring = false`.

On a slow network, neither is measurably faster ([server_flush_policy.md](server_flush_policy.md)).

Not built: multishot receives with provided buffers, which would also replace epoll.
