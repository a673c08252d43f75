# Scaling to 48 machines, and beyond saturation

A node of a 48-node cluster completed 40% as much as one of a 6-node cluster, and overload halved the
throughput. There were three causes. docs/performance_cluster.md of commit 1446a4f has the final figures.

Rates below are completed tx/s for each node, with uniform keys, 10,000 subscribers and one single-threaded
generator machine for each node. Each is one window of 2 to 5 s on virtual machines whose speeds differ by a
factor of 2.5, so differences under 10% are noise.

## 1. The backlog was inside the cluster

Six 2-core nodes completed 40,000 when that much was offered, and 21,000 to 27,000 at any higher rate. The
workers' metrics showed 500 ms between a request's arrival and its reply, 5,600 attempt timeouts a second
against 180 multi-partition commits, and several suspensions a second. A worker read 256 KiB of new requests
in each iteration, and no more from its peer, so the replication stream backed up while it held locks.

The variants below had suspensions disabled and a fixed packet budget.

| Variant | 80,000 offered | 120,000 offered | Attempt timeouts/s at 120,000 |
|---|---|---|---|
| Unchanged | 41,000 | 53,000 | 5,600 |
| `resolve_interval` of 65 ms | 59,000 | 48,000 | 5,500 |
| Send window of 512 instead of 2,048 | 53,000 | 64,000 | 4,000 |
| Send window of 256 | 77,000 | 78,000 | 990 |
| **32 KiB of client input in an iteration** | 77,000 | 92,000 | 110 |
| 32 KiB, window of 512, 65 ms | 79,000 | 97,000 | 13 |

No fixed window suits every number of clients: 48 windows of 2,048 are a second of work. So the window now
follows the delay of its pings. Dividing 32 KiB among all clients would shrink the reply batches, so clients
take turns instead.

## 2. Packets

With both changes, eight 6-node clusters completed 91,000 and the same machines as one cluster 27,000. Each
worker made 5,000 to 13,000 writes a second to 95 connections. Neither the generators nor the slowest machine
were the limit: every worker was fully busy.

| Design, on 48 2-core nodes | Highest rate | p50 ms at 50,000 offered |
|---|---|---|
| Write in every iteration | 27,000 | 705 |
| Iterations at least 5 ms apart | 37,000 | 571 |
| Nagle's algorithm, except between replicas | 39,000 | 407 |
| Token bucket of 4,000 writes/s for each worker and client | 53,000 | 84 |
| The same with 2,000 | 66,000 | 72 |
| The same with 1,000 | 70,000 | Not run |

Spacing the replication writes by 1 ms changed nothing (65,700 against 65,500), so they are not paced.

A fixed budget cannot be the default, because it delays requests on an idle cluster and on a network with cheap
packets. The adopted design derives an interval from the worker's utilization. A client cannot see that its
packets are what saturates a worker, so the worker announces the interval. A first ping target of 100 ms was too
close to the pacing delay and probably shrank the windows with the budget of 1,000; it is 200 ms.

Loopback connections are exempt, so that the figures of one machine do not change. Pacing them was not measured.

## 3. Timers shorter than the pacing

| 4-core nodes | 48 nodes | Eight clusters of 6 | Ratio | Answered resolution requests/s |
|---|---|---|---|---|
| Adaptive pacing | 107,000 | 155,000 | 69% | 68,000 |
| Timers of two-phase commit extended by the pacing | 123,000 | 158,000 | 78% | 4,700 |

The second row also had 5 s more warm-up. One of these machines lost 1.7 of its 4 cores to its host and was out
of the view most of the time.

On other machines, a `max_flush_interval` of 25, 50 and 100 ms gave 120,000, 116,000 and 127,000, against 166,000
with 6 nodes. That is no clear trend, so 50 ms stayed. A longer interval saves packets but holds locks longer:
with only 10,000 rows on a node, 10 to 13% of all transactions waited for a lock, against 6% with 6 nodes.

## Wrong guesses

- BBR was suspected of the collapse. With CUBIC, it was the same.
- The first saturation table assumed that the generators ran together. They register in one ledger row, so the first ones
  can overload the cluster while the others still retry. `--start-at` now aligns them. How much of the old
  result that explains was not measured.
- `--batch-us 10000` was taken from the first table, whose generators had three threads. A batch has at most 1,024
  arrivals, so one thread then sends at most 102,400 tx/s. A whole series showed 95,000 to 100,000 at every size, a
  ratio of 97% that measured only this limit. The workers' utilization of 60 to 80% gave it away.

## The series on b3c2a9a

With `--batch-us 3000`, every median worker was 98 to 99% busy. 48 nodes completed 129,000, between runs of 6 nodes
with 161,000 and 167,000: 77 to 80%, where other machines had given 85%. A second run of 48 nodes did not fit into
the series. 24 nodes still completed 156,000, so most of the loss comes with the last doubling.

| Nodes, at 180,000 offered | Median flush interval, ms | Writes/s of a worker | Lock waits per transaction, uniform | Zipf 0.9 |
|---|---|---|---|---|
| 6 | 11 | 1,400 | 6.6% | 9.2% |
| 12 | 24 | 1,500 | 8.7% | 13% |
| 24 | 50 | 1,500 | 9.7% | 19% |
| 48 | 50 | 2,300 | 11% | 21% |

Pacing holds the packet rate up to 24 nodes, where it reaches `max_flush_interval`. Hosts withheld up to 31% of a
machine's CPU time, and one slow machine limits a larger share of a large cluster; the two effects were not separated.

## One pacing rule for all links

Loopback links were exempt, because the rule "over 80% busy" misreads a worker that fills its spare time with small
batches: at the headline rate it would have raised the interval to 50 ms. Hosts with cheap packets would have suffered
just that. A worker now paces only if its iterations also last 1 ms or more, which means that input waits for it. At
3.5 million tx/s the busiest worker's iterations took 0.45 ms, and 1 ms in overload.

The rule has not run on the machines of the tables above.

## A grid, by calculation

Neither of these was built.

| Cluster | Links of a worker: direct; in a grid | Conclusion |
|---|---|---|
| 24 nodes at 5 million tx/s | 23; 8 | A link carries 0.9 two-partition messages a millisecond, or 4.4 in the grid. To save packets despite 1.7 hops for each message, a link must wait 0.4 ms, four times for each transfer. That is a third of the 5 ms |
| 48 nodes and 48 clients | 95; 13, if clients use it too | For a given packet rate the interval falls sevenfold, and the hops nearly double. The latency would be about 2.4 times that of 6 nodes, instead of 9 times |

The second gain is real. But a paused relay stalls transactions between healthy groups, and frames that it loses must be
reported as link failures at both ends. That needs its own failure detection.
