# What limits a cluster of hundreds of nodes

## Problem

Reading the code suggested five limits at 384 nodes: the guard's collectors, the planner, the size of the views, operations on all partitions, and the arbitrator
as the only witness. None had been measured. The simulator charged no time for control threads, so none of them could show there.

## Method

`scale_benchmark` runs handoffs at an open-loop rate in simulated time. With `--cpu-time`, each iteration of a thread lasts as long as it has really computed, and
`--link-gbit` limits each node's link. System calls cost nothing, and all nodes share the caches of one core. The machine was busy with builds, so the times are rough, and
each is one run.

```sh
build/release/scale_benchmark --nodes 384 --rate 2000 --warm-up 0.1 --duration 0.35 --cpu-time --link-gbit 8 --fault rack
```

## Failovers

Cells are the longest latency in ms. The simulator notices a kill at once, and a silent rack after 30 ms. Without a fault, that latency is about 1.1 ms with 24 nodes and 3.5 ms with 384.

| Build | Kill, 24 nodes | Kill, 384 | Rack, 24 | Rack, 384 |
|---|---|---|---|---|
| At first | | | | The run had not ended after 280 s of real time |
| Witnesses are searched only when needed, and each group is ranked once | 1.4 | 27 | 59 | About 300, from the trace of the leader |
| An index of each group's members; a diagnosis is only made if it is reported | | 58 | | 253 |
| Views as differences; rounds paced by their probes | | 5.4 | | 124 |

- **The planner** ranked all groups five times for each group, and each rank scanned the nodes and partitions. It runs again after every report, so a failover
  repeats it dozens of times. This was also half of the CPU time of the random run with 144 nodes, for which the guard had been suspected.
  That run took 62 s without its check of crashes, and now takes 81 s with it, on a busier machine. The restarts of that check are at most 100 ms apart above 50 nodes.
- **Views.** A failover sent 33 KB three times to each node, 38 MB from one thread. As LZ4 with the previous view as the dictionary, these are 0.33 MB. A receiver without that view
  ignores the difference, and the existing repetitions send the whole message. A delta of the view's fields would be smaller, but needs code for every field.
  Replies to probes from before the change still get whole views, 20 MB in that run. They leave after the workers have the provisional view.
- **Collectors.** After 10 ms, a collector probes a late section itself for 100 ms, at the interval that suits its own section. That made its later rounds late too: in the run with
  58 ms, the busiest node sent 440,000 guard frames a second. The interval now follows the probes of the last round. The last row does not separate this change from the views.
- **The arbitrator** scanned all of its logs for each probe, and now looks up those of one group. Its worker still polls every log in each iteration, and took 13 to 53 ms for
  the iterations that opened 768 logs. Its capacity under load with a rack down was not measured.
- **The kill's target of twice the stall of 24 nodes is out of reach of the failover.** On a busy machine, the longest latency was 1.1 and 4.4 ms without any fault, and 1.9 and 11.0 ms with a kill. The rounds through sections set that floor.
- **Operations on all partitions** were not changed. Two tables were created within 100 ms each, without load. They were not measured under load.

## Packets for each transaction

A model without rows exchanged the packets of `charging` over loopback, at 20,800 tx/s for each node and one generator for every 6 nodes. It ran 50 times slower than
real time, so that all its threads fit on a shared machine; the times below are scaled back. In the *grid*, a message goes along a column and then a row. Each link waits between two packets.

| Nodes | Direct, 0.3 ms: packets; p50, ms | Grid, 0.3 ms | Direct, 1 ms | Grid, 1 ms |
|---|---|---|---|---|
| 6 | 1.25; 0.79 | 0.96; 0.86 | 0.72; 1.7 | 0.62; 1.9 |
| 24 | 3.43; 0.77 | 2.32; 1.03 | 1.97; 1.9 | 1.26; 2.4 |
| 48 | 4.13; 0.79 | 3.33; 1.05 | 3.14; 1.8 | 1.85; 2.6 |

With 96 nodes the model fell behind or ran out of ports. Neither design stays flat: the links to the clients grow with the cluster too. Direct links approach one packet for each message.
The grid saves 20 to 40% of the packets, and adds up to a hop to each message. That is half a round trip, where a handoff now takes three. It also needs a failure detection for
relays, so it was not built.

## A reply that waited for the end of the load

A scenario with 256-byte pieces and a round trip of 4 ms released no reply for 65 ms. With `max_batches_in_flight` batches on their way, a stream sent only full pieces, and kept the rest.
Only a batch that reaches the tail of the log carries the barrier, so the commit position advanced while the replies waited. With default settings that needs 512 KB for each partition
and acknowledgement delay, as in a bulk load to a slow backup. A required follower now gets the rest with the piece.

## Moves during a shared load

On 48 machines, 19 partitions moved after a load by several processes had begun. The first ones left the lowest groups. Each loader sent its last batches in the order of the partitions, and a slow load changes
the total size by less than the 5% that postpones moves. Such loaders now shuffle that order. The cause is inferred from the log.

Partitions still moved during loads on 96 machines. The loaders buffer hundreds of MB for a slow group, so it lags behind, looks emptiest and receives partitions. After 80 s of a constant load, the total changes by less than 5%.
A lower threshold for all moves would postpone a resize under ordinary writes. So growth above 0.5% postpones only the moves that do not even out the partition counts, and none from a group that is 85% full.
This has run only in tests.

## Small views on a slow link

`PrimariesDoNotFillTheLinksOfNewWitnesses` failed on bc9b9d2c with four late writes, and passes since the admission waits for the learner's disk (c41be24c). The backfill was not the cause: the leader sends each
view of 1.7 KB three times, which blocks its slow link for 10 ms. Over six seeds, 31 writes took over 5 ms, against 30 on an earlier build, so another schedule can fail the test again.

The minimum size of a view that travels as a difference was 4 KiB, on the guess that a smaller message costs little more than its packet. It is now 1,400 bytes, one Ethernet packet.
The rules of scenarios expand differences, because they would otherwise miss the votes of clusters whose views now exceed that size.

| Minimum; seeds 1 to 6 | Writes over 5 ms | Over 10 ms | Slowest |
|---|---|---|---|
| 4 KiB | 31 | 6 | 13.9 ms |
| 1,400 bytes | 6 | 0 | 8.4 ms |

## Not built

| Idea | Reason |
|---|---|
| A slow group gives up partitions | On the shared hosts, the slow machines changed from minute to minute, and a partition of several GB takes longer to move |
| The partition of a unique key forwards the read | It saves half a round trip for each miss of the hint cache, in a fifth of the `charging` transactions. The time went into the items above |
| Separate `Client` objects share connections | They would share a thread, so a callback of one would block the others. Threads can already share one `Client`, and separate processes gain nothing |
| A higher bound of the suspicion timeout | `min_suspicion_timeout` raises it on hosts that stop for longer than 75 ms. A default would slow the failover on all others |
