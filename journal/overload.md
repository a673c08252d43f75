# Overload must not create work

Release 0.2.0 collapsed under `charging` instead of slowing down. Offered twice their capacity, six nodes completed 26% of
it, 365,000 requests ended with an unknown outcome, and a commit took 7.3 s to become durable.

Figures of real processes are from one 32-core virtual machine and builds with `-O2`, without a profile. Its speed
varied by 30% within an hour, so a difference of under 10% between single runs is noise.

[overload_feedback.md](overload_feedback.md) has later changes of admission and pacing.

## The loops

The metrics of that run, in order:

| Seconds beyond the capacity | Observation | Loop |
|---|---|---|
| 0 | The oldest prepare is 120 ms old, while most workers have short iterations | Reading node input first protects a worker only from its own clients. The other homes admit work for it without limit |
| 1.5 to 6 | 8,000 and then 110,000 attempt timeouts a second | A restart queues the same work behind its first copy |
| 1.5 to 7 | 11,000 to 85,000 requested aborts a second | A query that overtakes a handoff aborts it, and all earlier ones of its home |
| 6 | All nodes refuse writes; 390,000 refusals a second | Old prepares stop the durable epoch, and one accepted retry makes a client resend its queue |

The simulator could show none of this, because its threads took no time. Its workers now take time for each packet, frame and
byte. With 55 µs a frame, six nodes complete about 24,000 handoffs a second, and four scenario tests reproduce the collapse.

## Each change alone

In the simulator. The first two columns offer 4 and 2 times the capacity for 4 s. The third pauses the six nodes in turn at 14,400 tx/s.
The fourth offers 8,400 tx/s while two slower nodes flap. The slow network has a round trip of 2 to 9 ms. A cell has the
completed tx/s and the longest durable lag.

| Build | Overload | Overload, slow network | Pauses | Flapping, slow network |
|---|---|---|---|---|
| 0.2.0 | 14,900; 3.5 s | 14,700; 3.6 s | 2,400; 6.5 s | 2,300; 6.9 s |
| Everything | 22,800; 0.44 s | 22,100; 0.52 s | 13,300; 0.84 s | 8,300; 0.40 s |
| No admission: only the status requests and the client's changes | 23,300; 0.92 s | 23,100; 1.2 s | 9,700; 3.2 s | 8,300; 0.40 s |
| Windows, but client input is never paused | 21,300; 0.80 s | 21,400; 1.4 s | 11,100; 1.8 s | 8,300; 0.36 s |
| No refusal before half of the timeout | 22,700, but the latency is 2.8 s a second after the end, not 6 ms | 22,100; 3.2 s instead of 38 ms | Unchanged | Unchanged |
| An accepted retry releases the whole queue | Unchanged | Unchanged | 13,200; 0.84 s | Unchanged |

So removing the timers ends the collapse, and admission bounds the durable lag and the cost of a failover. The last row gains
nothing once writes are no longer refused; it remains for a lagging disk.

## Status requests

A threshold on the age of a step or prepare is wrong for some network. So an old item only causes an empty request, and is overdue if it
outlasts the reply. Steps travel directly but handoffs and votes through the backup, so one kind of request could overtake one
of them, and restart a 16 MiB step that was still being sent. Hence the empty request takes the direct link, and the list the relay.

A participant does not store its vote, so it cannot repeat it. It answers "unknown" for every step that does not wait for a lock, and the
coordinator ignores that if the vote has arrived meanwhile.

The coordinator's transactions moved from a hash table to an array that their number indexes. The array repeats their times, so the
periodic checks do not touch the transactions.

## Admission

The window of a worker is a constant plus the answers of the last target delay. Real processes, six nodes, 800,000 tx/s offered, in
single runs; they completed 204,000 without overload:

| Design | Completed tx/s | Oldest prepare |
|---|---|---|
| A window for each worker. Excess transactions wait at their home | 135,000 | 160 to 265 ms |
| Also pause client input when the total is full; 25 ms and 1,024 steps | 172,000 | 100 to 140 ms |
| 10 ms and 256 steps | 176,000 | 30 to 55 ms |
| **40 ms and 256 steps** | 174,000 | 75 to 95 ms |
| The same without pacing | 155,000 | 40 to 90 ms |
| 40 ms and 256 steps, and the generator keeps its mix; 890,000 offered | 203,000 | 70 to 95 ms |

The first design executed every transaction twice, because only an execution finds its decider, and spent a quarter of the time on requests
that it then refused. A total limit alone was not built: one stalled worker would fill it and stop all others.

The waiters for one locked key filled the window of its worker, and stopped all other transactions there. Status replies now name them, and
they stop counting.

The longer target stayed, because a network's own queues must fit into it. The constant must be small: with 1,024 steps, the
simulator's slower workers had a durable lag of 1 s.

The generator replaced an `end_session` by a start for every two failed starts, although as many ends had failed. In an overload, it therefore offered a
heavier mix: 4.0 instead of 3.4 KB of traffic for each transaction.

## When to refuse

The backlog of a pause must be served, and that of an overload must be gone a second after its end. A limit on the delay cannot do both,
and CoDel's rule, a minimum that stays above a target, would refuse applications that keep a fixed number of requests
outstanding. The rule is therefore a delay that has grown for 2 s. The price is up to 2 s of arrivals in the client's memory.

| 24 nodes, twice the capacity | Until p99 ≤ 50 ms after the end |
|---|---|
| Each queue detects the overload for itself | 1.5 s |
| One queue's detection applies to all queues of the client or worker | 0.5 s |

The bottleneck moves between the workers, and each new one built up 2 s of backlog again.

## Retries after lock conflicts

With 50 to 100 µs a frame, 6 of about 600 random runs failed a liveness check. Their 3 to 32 keys made a backlog retry every 13 ms, faster than
the slowest worker consumed the aborted steps, and that kept the lock holders slow.

| Option | Runs that then pass | Longest of 64 conflicting writes of 400 keys |
|---|---|---|
| Unchanged | | 70 ms |
| The backoff's limit grows with the number of steps | 1 of 6 | 189 ms |
| After seven retries, probe the participants that have not voted | 1 of the 4 tried | 70 ms |
| **The limit is a quarter of the transaction's age** | 3 of 6 | 70 ms |

All three also asked less often about items that had long been overdue, which had been a fifth of the frames. In the other runs, a group's last node
was saturated with few repeated attempts, so the steady load itself exceeded it. Random runs therefore use at most 40 µs.

A worker that refused writes made the homes retry, which logged a prepare and an abort each time. In one run that was 240 KB/s, so the log never fell below the
limit that had caused the refusal. Such a refusal now goes to the client at once.

## Pacing

Six nodes completed 88% of their `telco` capacity at twice that rate, with a flush interval of 50 ms. Batches of 48 KiB are sent at once, but counted as
writes that a longer interval would save, so the interval rose to its limit. The send windows then limited the rate. Without them it stays near 8 ms. Together with
refusals on arrival, that gave 1.35 instead of 1.19 million tx/s.

## On 24 machines

docs/performance_cluster.md of commit 1446a4f has the ten-minute run, which missed its target. A first run of 80 s at 250,000 tx/s had 1.6 million errors and a durable lag of 9.9 s.

The cause was a loop that neither loopback nor the simulator has, because their links are too fast. After a suspension, commits wait until the new witnesses have the
log since the durable epoch: 12 MB for each second of lag and each witness. Meanwhile no epoch becomes durable, so the next suspension, or the
next replacement of a witness, has more to send. A lone node committed as few as 456 tx/s.

| Build, while two nodes flap and then eight pause in turn | Unknown outcomes of one generator | Longest durable lag |
|---|---|---|
| Unchanged, 20 s | About 2,100 | 6.4 s |
| Wrong guess: the windows are too small. 200 ms and 2,048 steps | 18,546 | 9.0 s |
| Wrong guess: there are too many packets. A `batch_interval` of 5 ms | 838, and a fifth less throughput | 6.1 s |
| **A flapping node waits four times the durable lag, and the witnesses are the nodes that have been live the longest**; 44 s | 0 | 1.7 s |

The two changes were not measured apart. They weaken the loop but do not remove it: pauses in turn triggered it again in the long run. Witnesses could
start at the record that all replicas have synced, which does not lag. That changes what promotions and seals rely on, and was not tried.
A first version counted the lag at every removal, and so held a node for 10 s after promotions during a split.

A machine with 19% steal time was saturated and caused refusals, but its flush interval stayed near zero. Paused client input shortens the iterations, which the pacer took for keeping up.
It now also counts unread requests. The interval of such a machine then rose to 15 ms; the gain could not be told from the changes of the steal time.

[witness_start.md](witness_start.md) and [cpu_shortage.md](cpu_shortage.md) continue this. Refusals continued for 3 s after an overload; whether a slow machine
or the detector's own state sustained them is unknown.

## Capacity, recovery and disks

Six nodes seemed to complete only 83 to 85% at four times their capacity. But that capacity was the best 2 s of a fresh cluster: later, offered
90% of it, they completed 86%. The benchmark now measures the capacity before each trial. That changes the method and gains nothing;
against the old peak, the runs in the manual have 87 to 102%.

Refusals for 3 s after an overload had two causes. A generator without enough CPU time sent its own backlog for 2.5 s. And each refusal renewed
the detector's state, so a pause every 450 ms sustained it forever; only a unit test has shown that one.

On 24 nodes with one disk, the durable lag grew to 7 s in six of six runs, views excluded disks, and the cluster refused all writes.
Admission does not see the disks. Whether the device or the CPU time of the log threads was the limit was not measured.
Pausing client input for up to 95% of the time as the lag grows was tried and not kept: with slow simulated disks the lag fell only from 4.2 to 2.6 s.

## CPU time

Six nodes, alternating runs, µs of user and system time for each transaction. The later build includes other changes.

| Workload | Before | After |
|---|---|---|
| `charging`, 170,000 tx/s | 39.9, 39.2, and 56.5 in a run that fell behind | 39.5, 39.7, 40.8 |
| `telco`, 700,000 tx/s | 9.40, 9.33, 9.51 | 9.40, 9.43, 9.39 |

## Not adopted

A busy worker's late timers raise its suspicion timeout to 150 ms and more, which lengthens the next stall. Ignoring them gained 4% in the simulator's
pauses. Real workers would have to tell their own computing from a host that withholds the core, and a CPU-time clock does not.

Silence is already measured apart from bulk data: a worker asks the peer's control thread on another connection.
