# Bounding queues in time and bytes

This continues [overload.md](overload.md) and [overload_feedback.md](overload_feedback.md). The overload tester (a model) showed that their windows counted only requests:
batch reads filled the reply queues ([OVL4](bugs/OVL4.md), [OVL6](bugs/OVL6.md)), and a slow group got seconds of backlog, so that all groups refused writes ([OVL1](bugs/OVL1.md), [OVL2](bugs/OVL2.md)).

Figures of real processes are single runs on five cores of a machine that other work shared. No change was timed at peak throughput.

## The design

| Queue | Bound |
|---|---|
| Steps and handoffs at a worker | One `AdmissionWindow` for each home and traffic class. The constant part shrinks with the size and the lateness of the answers, and the bytes of all homes fit into one reply queue |
| Steps of ended attempts | They count until a later step is answered. A bulk read waits for all its votes before it starts again |
| Replies | Entries above 8 KiB refuse only the programs that cause them, up to three times `pending_reply_bytes` |
| Log that waits for the ack set | A `ReplicationWindow`, while that set delays the durable epoch |
| Forwarded requests | The client's `SendWindow`, starting at 8. The excess waits at the forwarder for at most 500 ms |
| Status requests and link probes | Less often than a slow worker answers |
| Waiters | Half of the timeout. A send or a handoff that would probably outlast the remainder is refused |

Two modes trade throughput against the durable lag. A slower worker completes more with longer batches, so its delay is tolerated while the durable epoch is on time.
From a sixth of `max_durable_lag` on, the windows are strict. From 70% on, the group goes offline if its own nodes report a slow host or link.

## Batch reads

Four nodes, 4,000 reads a second of 200 rows of 2 KB (OVL4), and 3,000 of 25 rows of 100 KB with a share of 512 MiB (OVL6).

| Build | OVL4: reads a second; failed calls of another client | OVL6: peak MiB; reads a second; p99 of that client |
|---|---|---|
| Before | 1,348; 66% | 1,038 after 2 s |
| Bulk class, windows in bytes, no rows in a vote above its budget | 1,701; 0% | 474 to 576; 16 to 25; 0.6 s |
| Wrong guess: 2 slots for medium requests instead of 8. Reverted | | 507; 4; 0.66 s |
| **A bulk read waits for all votes,** with the predicted class of [OVL5](bugs/OVL5.md) | | 363; 200 to 440; 0.12 s |

The first vote above the budget took the direct link, and freed the window while twenty votes with rows were still being relayed. The last two changes were not measured apart.

Rejected without a build: pausing client input for bulk traffic, because one read of the connections is over a second of such work; and turns by client, which give a small client a fiftieth beside fifty large ones.

## A group without CPU time

Both nodes of one of three groups have 2% of a core, under 8,000 `charging` tx/s. The limit of the lag is 5 s.

| Build | Failed writes of the other groups | Durable lag |
|---|---|---|
| Before | 14% (the tester had 33 to 50%) | Above the limit |
| Shrinking allowance, abandoned steps, forwarder window | 0, 0, 11% | 2 to 5.5 s |
| A worker whose replication delays the epoch is not idle; fewer status requests | 0, 0% | About 2 s, with peaks of 4.2 and 5.8 s |
| **That worker also pauses its clients while it has waiters** | 0, 0, 0, 0% | About 1.6 s, with peaks of 3.2 to 3.6 s; one run with twelve view changes reached the limit once |

A throttled worker sleeps through much of its delay, so it looked idle, and its backlog was learned as 200 ms of transit. Status requests were a quarter of its messages.

## Slow hosts that are not saturated

`scale_benchmark --frame-us 80 --round-trip-ms 8 --steal-ms 10` with 24 nodes. They complete 47,000 tx/s, and still 36,600 if every host stops half of the time.

| Build | All hosts slow: tx/s of 42,000 | Three slow hosts, 22,000 tx/s: errors with five seeds |
|---|---|---|
| The allowance shrinks from 200 ms on | 35,000 | 0, 0, 5,388, 0, 4,305 |
| From 2 s on | 38,000 | 0, 0, 4, 4,518, 0 |
| From 200 ms on, and transit counts while one worker is idle | 34,500 | 6,189, 168, 0, 0, 0 |
| **That, from 600 ms on, or 200 ms while the epoch is late; a pause keeps half of the window** | 34,200 and 34,900 | 0, 4, 0, 0, 0 |

So the strict mode costs about 5% in an overload of slow hosts. The transit of a busy worker is limited to twelve shortest round trips, so nothing changes on a fast network.
Keeping half of the window after *every* pause raised the lag beside a backup that stops for 150 of 200 ms from 840 to 1,040 ms, so it applies once a second.

The overload detector refused everything above 50 ms once a delay had grown to 500 ms, and one late waiter in 200 ms sustained that. Now a delay must grow as at 1.5 times the capacity, or reach 2 s, and the state ends
when under a fifth of the waiters are refused. The price is a backlog of up to 2 s in a small overload. Serving the newest waiter first was rejected: it fails the oldest ones where a FIFO queue fails none.

## A group with slow links

With 5 Mbit/s, the windows alone left 67 to 83% of the other groups' writes failing. Counting the frames showed why: padded link probes were 350 of the 625 KB/s in each direction. Without them, 57 and 67% failed,
because each suspension started the witnesses' backfill again, and the group was suspended every few seconds. No limit on requests helps there.

So the leader lists the groups whose closed epochs hold the durable one at 70% of its limit. A healthy group can be among them, because its prepares wait for the slow one. The planners therefore act only if
all live nodes of a listed group report a slow host or link themselves: they suspend all but one, seal the group, and keep it offline for up to 10 s. The first report was to come from the slow node, but its announcements arrive seconds late.

| One group | Failed writes of the others, without and with that |
|---|---|
| 5 Mbit/s | 57 and 67%; 0%. A run of OVL2's own script still had one gap of 4.5 s |
| 1% of a core | 18%; 7%, most of them while the group was silent |

## A witness with a slow link

On 24 machines, the loss of a rack left the arbitrator as the only witness, and its link carried a third of the log. Under 4% of the load completed. Writes of one partition had no window at all: only `uncommitted_log_bytes` limited them.
A primary that delays the durable epoch now accepts writes only while its waiting messages fit into a `ReplicationWindow`. `SlowWitnessScenarioTest` offers three times the rate of that link for 3 s:

| 13,500 writes | Commits; durable lag without the window | With it |
|---|---|---|
| One partition | 0; 7.1 s | 5,677; 1.3 s |
| Handoffs, which the strict admission windows already limit | 5,161; 0.8 s | 5,170; 0.7 s |

The window applies only once the epoch is late, because it would refuse the writes of every failover. Clients retry those refusals until their timeout, so some are accepted too late and end as unknown.
Pausing the input while the oldest message is late was rejected: each resumption reads a whole backlog.

## What remains

- A group that becomes very slow at once must first send its witnesses the log since its last synced epoch. If that takes longer than `max_durable_lag`, all groups refuse writes until it has.
  Anything else would let a recovery discard more than that setting promises.
- A group without witnesses that is silent for four epochs still makes all groups refuse writes until it reports. Writes with shorter timeouts fail.
- Slow disks on **all** live nodes of a whole group, with syncs of over a second, still stop all writes.
- Writes that an overloaded disk or ack set refuses stay in the clients' retry queues until their timeout ([STR13](bugs/STR13.md), [RES15](bugs/RES15.md)).
- Wide transactions with small rows share the normal class with other clients' multi-partition calls.
- A worker reads up to 256 KiB of requests in an iteration however slow it is, and each client may send 32.
