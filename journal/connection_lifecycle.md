# Opening and closing connections

## TLS handshakes under load

700 clients in one process opened their connections to 24 nodes in about 1.5 s without TLS. With TLS
it took about 18 s, and the run then completed 5,000 of 250,000 tx/s. In a profile on 6 nodes, 73% of
the generator's time was in libcrypto.

The loop limits handshake work to 250 us in each iteration, so that a worker keeps serving. Reading
the code showed that `connect_timeout` then closed connections that were established but still
postponed, and they were dialed again. The timer now checks the socket first. The run with 700 TLS
clients has not been repeated since.

## Sockets of a killed process

The last thread of a killed process frees the memory before it releases the descriptors, so peers see
the death late. Giving the disk threads private descriptor tables helps whenever one of them exits
last. Time from SIGKILL to a refused connection, for a node of 0.8 GB on a busy machine, 12 kills:

| Descriptor tables | Minimum | Median | Maximum | Below 8 ms |
|---|---|---|---|---|
| Shared | 11.4 ms | 20 ms | 28.7 ms | 0 |
| Private for disk threads | 0.9 ms | 17 ms | 24.1 ms | 5 |

The worst case barely changed, so this was not committed. Private tables for the network threads
were not tried: they would hide the sockets from `/proc/PID/fd`, and so from `ss -p` and `lsof`.

## One link reset in place of five

Five places close a connection that may be in TCP's retransmission backoff: the transport, the control thread, the
worker's monitor, and the client's router and view tracker. Only the transport can see that the peer's host
acknowledges nothing, so its reset was expected to suffice. It does not, and all five stay.
Those of the nodes keep a connection that makes progress ([MEMB91](bugs/MEMB91.md)).

| Removed | Result |
|---|---|
| The worker's reset (ef3b577, reverted) | All scenarios and network fault tests passed. But the fault benchmark then stalled for 255 to 272 ms at the heal of a split, in 10 of 10 trials, instead of 13 to 69 ms. After the revert, 7 of 10 trials still stalled as long, so the removal was at most one of the causes |
| Also the control thread's reset | `NodeWithTenPercentLossStaysOut` failed: the node was readmitted once. The cause was not found |
| The client's two resets | Not tried after these results |
