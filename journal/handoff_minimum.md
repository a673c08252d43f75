# How far a handoff is from its minimum

This continues [handoff_cost.md](handoff_cost.md). A million `charging` transactions a second need about a quarter less user time on 24 workers. **The changes below gain 3%.**

## One `update_session`

H is the home, D the decider, and Hb and Db are their backups.

| | Today | Minimum | What the difference needs |
|---|---|---|---|
| Sequential hops | 6: client, H, Hb, D, Db, H, client | 6; 4 without two of the rules | See below |
| Messages between groups that someone waits for | 2 | 2 | |
| Other messages between groups | 1 acknowledgement, which waits for another packet | 0 | Cumulative acknowledgements |
| Log records, each on two replicas | 3, and 1/16 of a forget record | 3 | |
| Executions | A prediction, a fetch and one execution | A fetch and one execution | A compiled plan of the accesses |
| Links that the 200-byte state crosses | 7 | 2 | A prepare that holds the parameter, and a resolve record that refers to it |

Callgrind counted 48,200 instructions in the workers for the mix, with two partitions for each worker, and simulated 1,780 misses of a 32 KiB instruction cache.
Apart from LZ4 and `memcpy`, no function had over 2.7%.

| Part | Instructions |
|---|---|
| Requests at their home: binding, prediction, prepare and handoff | 12,300 |
| Handoffs at their decider | 9,200 |
| Trimming and compression, on both replicas | 9,100 |
| Decisions at their participants | 4,200 |
| Applying records on backups | 4,000 |
| Steps and votes | 3,500 |
| Prefetching for messages, replication and the loop | 5,900 |

## Not built

The gains are estimates from those counts.

| Option | Gain | Why not |
|---|---|---|
| Db answers the client | One hop, and a third of the packets between groups on 24 x 1 | A result needs the [write guard](../docs/design/write_guard.md), whose round H runs during the handoff. At Db it would cost a round trip more. The client would have to join Db's reply with a release from H |
| H hands off before its prepare is replicated, or logs none | One hop; 2,500 instructions | A new primary would have to collect the decisions of all partitions before it serves, so each failover would depend on every group |
| Cumulative acknowledgements | 500 of their 800 instructions, and no packet | A pair of 48 partitions has 3.5 in 10 ms. Waiting that long keeps decisions open across close records, which costs disk bytes |
| The state in the prepare only | 2 to 3%; about 10% for a state of 1 KB | The prepare could no longer be trimmed, for about 100 more disk bytes. It would make the log independent of the latency, so it is the first candidate if disks limit an overload |
| One replication stream for each pair of workers | 1.5% with two partitions, 4% with six | Their batches already share a packet, and the cost of partitions is elsewhere; see below |
| A compiled plan of the accesses | 2,700 instructions | A second interpreter, which must evaluate guards and returns too, or local transactions would be handed off |

## Each change alone

The changes touch different functions, so one callgrind run before and one after separate them.

| Change | Instructions of `charging` |
|---|---|
| Locks, footprints and fetches use decoded accesses | -590 |
| An update of equal sizes overwrites its columns without decoding them | -445 |
| A backup appends a batch with one copy; record headers have one bounds check | -320 |
| Finished scans no longer observe writes. The ledger's scan left them for the first minute of every run | -310 |
| Two-byte varints skip the loop | -280 |
| Partitions share their scratch buffers; commits are handled before the other messages of a window | 0. They concern the caches, and were not timed alone |

| All together | Instructions | Worker µs before | After |
|---|---|---|---|
| `charging` | 48,200 to 46,400 | 18.09, 18.38, 17.08 | 17.58, 17.91, 16.54 |
| `telco` | 13,900 to 13,500 | 3.69, 3.76, 3.72 | 3.62, 3.67, 3.60 |
| `policy` | Not counted | 8.77, 9.51, 8.28 | 8.72, 9.40, 8.14 |

The times are from `transaction_benchmark --type mix --subscribers 40000 --batch-size 8 --partitions-per-worker 2` at `-O2`, with both versions at once on one CPU of an Intel Xeon, on each of three CPUs.

## Six partitions for each worker

They should cost 3% more than two. **They cost about 13%, so the default is unchanged.** Each figure is one run.

| | Two | Six |
|---|---|---|
| Instructions of `charging`; of `telco` | 48,200; 13,900 | 52,100; 15,100 |
| `transaction_benchmark`, `charging`, worker µs | 18.2 | 21.9 |
| 4 x 6 on 32 cores, offered 750,000 tx/s: completed; user µs | 749,000; 23.2 | 655,000; 27.5 |
| The same at 500,000: p99 in ms | 5.2 | 5.4 |

The added samples are spread over more than 40 functions, none with over 4% of them. Each is the first to touch something that a partition has for itself: the log's tail, the
prepares, the sessions' outcomes, the tables. Sixfold growth at no cost needs partitions that split.
