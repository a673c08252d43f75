# One connection for each pair of nodes

## Problem

Every worker and client had a connection to every worker. So 4 nodes of 6 workers sent as many TCP segments as 24 nodes of one: 2.8 for each
`charging` transaction. A segment costs 10 µs at both ends together, which made 17 of 32 cores. On 24 machines of 4 workers, a node
made 5.9 writes for each such transaction ([time_breakdown.md](time_breakdown.md)).

## Options

| Design | Connections between two nodes of W workers | Remark |
|---|---|---|
| Every pair of workers | W² | The former design. `network.share_connections = false` keeps it |
| Workers of equal index; the receiver forwards | W | A prototype had 1.67 instead of 2.76 segments, and half the p99. But a worker in a long transaction holds up frames for the others, and the busiest worker forwards as much as the idlest |
| One connection, on a thread for I/O | 1 | It needs a core, or else a wake-up for each hop. One thread also limits a node to about 100,000 unbatched requests a second |
| **One connection, on event loops that any worker runs** | 1, and W between replicas | Chosen |

## The chosen design

A node with W > 1 workers has W *multiplexers*. Each is an ordinary event loop with its own connections, but without a thread. So handshakes, TLS,
limits and failure reports are the code that all threads use, and the simulator runs a multiplexer as one more actor.

- **A link is a channel,** a byte stream with a window of 512 KiB. Without windows, a stalled worker or one that pauses its clients would either
  block the connection or let its mailbox grow without bound. The state is at the two ends; a multiplexer only forwards.
- **Replicas keep their own connections.** They carry the most bytes, are already one packet for each iteration, and their silence is what
  failure detection measures. The route depends only on the two endpoints, so their frames keep their order.
- **A loop stays with the worker that ran it last,** until that worker is 50 µs late. So busy workers lose their loops to idle ones.
- **A busy worker waits four times as long as the loop's last run took.** This needs no rate or cluster size: with more connections a run takes
  longer, and batches grow.
- **A fallback thread** waits for the sockets while no worker polls, and checks for stalled workers every millisecond.
- **No new port.** A shared connection goes to the control port with a preamble of 4 bytes, and the control thread passes the socket on unread.

A worker that the operating system stops *inside* a loop's run does hold up that loop's connections. The first version locked a loop to look for input,
so a polling worker held a lock half of the time. Now it checks all loops with one `poll` and locks only those with work.

## Measurements

32 vCPUs of an AMD EPYC, 4 nodes of 6 workers, a release build without a profile, default settings, no ledger. The variants are settings of one build.
**Except for the 30 s rows, each figure is one run of 3 s** after 1 s of warm-up, with cold hint caches, so only large differences count. CPU times are in µs for each
offered transaction, and those of workers include their polling.

| Workload; subscribers | tx/s | Connections | p50; worst p99, ms | Segments | Workers: user + kernel | Generator: user + kernel |
|---|---|---|---|---|---|---|
| `charging`; 2 million | 2,000 | Direct | 0.57; 1.17 | 23 | | |
| | | Shared | 0.68; 1.30 | 22 | | |
| | 250,000 | Direct | 0.97; 2.18 | 6.5 | | 1.8 + 6.0 |
| | | Shared | 0.78; 1.78 | 3.9 | | 2.5 + 4.5 |
| | 650,000 | Direct | 9.5; 1,524 | 1.40 | 21.8 + 14.6 | 3.9 + 4.7 |
| | | Shared, on a busier host | 3.2; 44 | 0.56 | 27.1 + 9.4 | 3.1 + 3.2 |
| | 1,000,000 for 30 s, three alternating runs | Direct | 10.5, 14.9 and 12.2 million errors | 0.42, 0.50, 0.55 | 13.8 to 16.0 + 7.1 to 8.9 | |
| | | Shared | 13.2, 9.2 and 13.7 million errors | 0.24, 0.33, 0.39 | 16.5 to 17.8 + 5.1 to 6.8 | |
| `charging`; 1 million | 650,000 | Shared, one multiplexer | 2.4; 7.3 | 0.79 | 23.4 + 13.1 | 3.0 + 3.2 |
| | | 24 nodes of one worker | 4.2; 8.1 | 2.26 | 17.3 + 18.6 | 2.2 + 6.1 |
| | 800,000 | Shared, with TLS | 33; 610, with errors | 0.29 | 26.0 + 3.6 | 4.4 + 1.8 |
| `telco`; 1 million | 250,000 | Direct | 0.42; 1.13 | 4.5 | | 1.3 + 6.4 |
| | 3,000,000 | Direct | 1.69; 4.19 | 0.49 | 3.9 + 4.1 | 1.2 + 1.1 |
| | 4,000,000 | Direct | 2.99; 8.51 | 0.28 | 3.4 + 2.6 | 1.2 + 0.7 |
| `telco`; 2 million | 250,000 | Shared | 0.31; 0.72 | 2.8 | | 2.4 + 5.0 |
| | 3,000,000 | Shared | 1.58; 4.64 | 0.20 | 5.4 + 2.5 | 1.5 + 0.6 |
| | 4,000,000 | Shared | 52; 721 | 0.10 | 4.3 + 1.6 | 1.6 + 0.3 |
| | 5,000,000 | Shared | 602; 1,171, with 1.4% errors | 0.07 | 3.7 + 1.0 | 1.3 + 0.2 |

**Packets fell by 40 to 60%, and latency below saturation by a fifth or more. The highest rate did not rise measurably,** and the targets of 1 million
`charging` and 5 million `telco` tx/s within 5 ms are missed.

- **The `telco` rows do not compare the designs.** The direct runs had half the subscribers, by a mistake in the plan, and so fewer misses of the hint cache. Whether sharing
  lowers the highest `telco` rate is open. On ten cores of an Intel Xeon, with 2 nodes of 3 workers and equal data at 900,000 tx/s, the workers took 4.1 + 1.6 µs with it and
  3.6 + 2.3 without.
- A later comparison had equal data, 2 million subscribers, but a busy host and no profile. Of 4 and 5 million offered, direct connections completed 3.6 and 3.5 million, and shared ones 3.3 and 3.4.
  The workers took 14.4 + 9.0 cores and 17.9 + 5.2, and the generator was saturated in all four runs. With a profile, 300,000 subscribers and 5.5 million offered, shared connections completed 4.5 million and direct ones 4.3,
  again with a saturated generator. Each is one run, and the two differences have opposite signs.
- **Sharing moves time from the kernel to user code.** Each byte is copied three more times, and crosses to another core at each end.
- **A request to sleeping workers waits for one more wake-up:** 0.1 ms here, and the same in three alternating runs on the Xeon. Loading took equally long.
- **Workers scale by at most 4.4, not 6.** 2 nodes of one worker completed 180,000 `charging` tx/s at 11 µs each. With 8 workers, 800,000 were too many, at 20 µs; nearly all
  transactions in two partitions then cross threads.

## What limits the rate

| At the target | Available | Needed |
|---|---|---|
| `charging`, workers | 24 µs | In the short overloaded runs, 20 µs of user time and 3 in the kernel. Without any kernel time that is a utilization of 83% |
| `telco`, workers | 4.8 µs | 3.7 + 1.0 µs |
| `telco`, generator and disk threads | 1.6 µs on 8 CPUs | 1.5 + 0.2 µs; at 4 million they are already full |

So packets are no longer the limit of large nodes: removing the rest would gain an eighth for `charging` and a fifth for `telco`. For nodes of one worker they
are. In a profile on the Xeon, a quarter of their time in `send` wakes the sleeping generator, and the rest is spread over TCP.

## Tried without a clear gain

These ran beyond saturation, where the results of one variant vary more than those of two. They should be repeated below it.

| Variant | `charging`, 1 million offered: thousands completed | `telco`, 4 million: worst p99, ms |
|---|---|---|
| Default | 140 | 721 |
| Idle workers pause like busy ones; at least 100 µs between runs | 486; 510 | 1,737; 909 |
| A pause of 1 or 10 times a run, instead of 4 | 305; 629 | Not run; 489 |
| A takeover after 200 µs instead of 50 | 347 | |
| Mailbox batches reserved at their last size | 393 | 449 |

Prefetching mailbox batches, with the reservation, changed the CPU time by less than the noise in three alternating runs on the Xeon.

Single runs on 24 nodes of one worker, at 650,000 `charging` tx/s:

| Variant | p50; worst p99, ms |
|---|---|
| Default | 4.19; 8.13 |
| At least 300 µs between writes to a client | 4.19; 9.22 |
| A change of method, not adopted: the generator polls instead of sleeping | 3.55; 7.55 |
| The same with 3 threads and batches of 450 µs | 3.10; 6.14 |

The wrong guess was that half of the CPU time in TCP meant a large gain in rate from fewer packets. Most of those packets only filled spare time: near saturation, the
direct connections batch too.

The driver and the switches of these measurements are in [a patch](patches/shared_connections_experiments.patch), based on 05fe4536.
