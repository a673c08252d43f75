# Where the time goes at full size

The question that only separate machines can answer: with 40 million subscribers on 24 hosts of several workers each, what does a
request wait for, what do the hosts spend their time on, and which part gives way first as the rate rises?

## Method

24 virtual machines with 8 cores, 32 GiB and 4 workers, in groups of 2 with TLS. Eight generator machines of 4 cores, and one machine
for the arbitrator, the loader and a 128-byte TCP echo to all nodes (the *bare round trip*, measured during each run). The machines
share their hosts with other tenants and talk through user-space tunnels that carry about 95 MB/s. Their processors differ by a factor
of 2.2. **No request can meet 5 ms there,** so the limit is counted in bare round trips. Each figure is one run, and a latency is the
median over the generators.

```sh
python3 benchmarks/host_sampler.py --metrics-url http://HOST:9400/metrics >HOST.jsonl  # on each data host
tessdb bench run --rate 31250 --threads 2 --batch-us 1000 --no-ledger --start-at T --json  # on each generator
python3 -m benchmarks.time_report START END *.jsonl
```

The workers' busy time is divided by `perf record -e cpu-clock -g` on four hosts.

## Before the new guard and the shared links (e908df4b)

**The full size was not reached.** With default settings the load failed after 35 s and 2.2 million subscribers. There were 147 views in
90 s, and all nodes refused writes about once a second because a group was "silent". With the membership timeouts raised to 0.4 to 2 s
and epochs of 500 ms, it failed at 22 million, when the durable epoch was 5.5 s old. Both times the loader gave up on an unknown
outcome. The runs below use those settings, with 22 million subscribers in memory and 2.4 million devices for `charging`.

| | Load | `telco`, 2,000 tx/s | `telco`, 250,000 tx/s | `charging`, 250,000 tx/s offered | Restart of all |
|---|---|---|---|---|---|
| **Took** | 380 s for 22 million | One-partition write: 10.6 ms | Write: 67 ms; read: 12 ms | 89,000 tx/s completed, 4.6 million errors | 8.2 s |
| **Limit** | 40 s: each node takes in 3.8 GB at 95 MB/s | 2 round trips: 3.6 to 13 ms | 2 round trips: 7.5 ms; 1: 3.8 ms | All of it: about 20% of 96 workers | Under 3.6 s; the disks' read rate was not measured |
| Half; 90%; last host | Together: one loader paces all | | | | 4.2; 5.7; 8.2 s |
| Typical request; slowest 1% | | 8.0; 36 ms | 48; 345 ms | 247; over 5,000 ms | |
| Bare round trip, p50; p99 | | 1.8 to 6.7; 13 to 36 ms | 3.8; 53 ms | 5.9; 248 ms | |
| In the server, p50 on the median host; on the worst | | 4 to 8; 4 to 8 ms | 16 to 33; 33 to 66 ms | 66 to 131; 524 to 1,049 ms | |
| Workers of the median host: busy | 18% | 3% | 16% | 28% | |
| ... of that computing; sending; receiving | | | 69; 18; 13% | 70; 18; 12% | |
| ... waiting for a CPU | 5% | 0% | 6% | 8% | |
| ... polling or asleep, waiting for messages | 77% | 97% | 78% | 64% | |
| Disk busy | 3% | 1% | 2% | 2% | |
| Socket writes of a node for each of its transactions | 3,900 | 19 | 2.1 | 5.9 | |
| CPU time withheld from the median host; the worst | 9; 42% | 2; 39% | 9; 55% | 7; 60% | |
| **Why the last were last** | The loader's one link | The guard's collector writes 7 times as often as other nodes | Three hosts lost half of their CPU time | Five hosts lost 42 to 60%; their groups completed half as much | The last two were among the hosts that lost most |

The `telco` run at 250,000 tx/s drew uniformly from the first 18 million subscribers, without an error or wrong answer. Runs over 20 and 22
million with the default skew had a similar latency, and found 0.01% and 0.7% of their rows missing. Those rows had numbers above 19 million, where
the failed load had left batches unsent. At 1,000,000 offered `telco` tx/s, 712,000 completed, with workers 24% busy.

**The machines mostly waited, so the coordination has to change.**

- A write takes 55 ms longer than a read, although its backup is one round trip away. The server's median is the same on the quietest host as on
  most others, because each guard round waits for the slowest group.
- The guards send without pause while any write waits. During the load a node made 19,000 socket writes a second for 5 transactions.
- The slow hosts kept all their primaries. In `charging`, a few of them reduced every other host to half of its share, with two thirds of the workers' time
  unused. Each node also sent 3,000 status requests a second.
- Even with the long timeouts, 75 suspensions in five minutes had the cause "packet loss", at 0.02% of retransmitted segments.
- Disks and the workers' computing are not the limit here. They are on one quiet machine, where packets cost the rest.

## With the merged guard, shared connections and delay-aware admission (bc01f19c)

The question: do the default settings now hold on these machines, and does a slow host still set the rate of `charging`?

Both builds ran in turn on a second set of machines, with 2.4 million subscribers and as many devices. The new one had default settings and was built with
`-O2` and no profile. The old one had the long timeouts from above. The hosts' noise changes from minute to minute, so these single runs show a direction only.

| | e908df4b | bc01f19c | Limit |
|---|---|---|---|
| Load of `charging`; of `telco` | 51; 35 s | 28; 25 s | About 5 s each, with a loader for each group |
| **`telco` at 2,000 tx/s:** bare round trip, p50 | 5.0 ms | 2.3 ms | |
| p50 of a read; of a one-partition write | 2.9; 12.6 ms | 4.1; 14.1 ms | 1; 2 round trips |
| Socket writes a second: median node; collector | 1,600; 8,900 | 3,900; 33,000 | |
| **`telco` at 250,000 tx/s:** bare round trip, p50; p99 | 5.5; 222 ms | 3.9; 41 ms | |
| Errors | 170,341 | 0 | |
| Typical request; slowest 1% | 45; 3,424 ms | 23; 131 ms | About 8; 80 ms |
| p50 of a read; of a one-partition write | 15; 61 ms | 11; 26 ms | 3.9; 7.8 ms |
| In the server, p50: half of the hosts; 90%; the last | | Up to 16; 33; 66 ms | |
| Workers of the median host: busy; waiting for a CPU; waiting for messages | 16% busy | 18; 8; 74% | |
| **`charging` at 250,000 tx/s:** bare round trip, p50; p99 | 12; 84 ms | 6.5; 62 ms | |
| Completed tx/s; errors | 132,000; 3.3 million | 233,000; 375,447 | 250,000; 0 |
| Typical request; slowest 1% | 259; over 5,000 ms | 84; 3,498 ms | |
| In the server, p50: half of the hosts; 90%; the last | | Up to 66; 131; 524 ms | |
| Workers of the median host: busy; waiting for a CPU; waiting for messages | 29% busy | 31; 11; 58% | |
| Disk busy | 2% | 5% | |

- A host that lost half of its CPU time now gives up its primaries: it ran 1,200 transactions a second, and its peer 21,000.
- **The last hosts in `charging` were both nodes of the leader's group,** which lost 49% and 25% of their CPU time. There were 49 views in 30 s. The guard fell
  back to direct probes about 800 times a second on each node, and each node still sent 1,600 status requests a second.
- At a low rate a write still takes 10 ms longer than a read, and is no faster than before.
- A node makes as many socket writes as before, 2.3 for each `telco` transaction. At this rate few frames meet in a shared connection.

## At full size, with the client's confirmation and the crash mirror (a2f3c287)

The question: do 40 million subscribers now load and serve with default settings on these machines?

They do. This is a third set of machines, and a build with `-O2` and no profile. No request failed and no answer was wrong. `charging` did not run at this size.

| | Load of 40 million | `telco`, 250,000 tx/s, 60 s | The same for 25 s, with a SIGKILL |
|---|---|---|---|
| **Took** | 273 s | Write: 18 ms; read: 10 ms | Write: 30 ms; read: 12 ms |
| **Limit** | 77 s: each node takes in 6.9 GB at 90 MB/s | 2 round trips: 17 ms; 1: 8.3 ms | 9.8; 4.9 ms |
| Bare round trip, p50; p99 | 4.2; 17 ms before it | 8.3; 70 ms | 4.9; 39 ms |
| Typical request; slowest 1% | | 17; 111 ms | 26; 87 ms. The longest took 403 ms |
| In the server, p50: half of the hosts; 90%; the last | Up to 524; 1,049; 1,049 ms for a batch | Up to 8; 16; 33 ms | Up to 16; 33; 33 ms |
| Workers of the median host: busy; waiting for a CPU; waiting for messages | 24; 9; 67% | 19; 9; 72% | |
| Busy time: computing; sending; receiving | | 75; 20; 5% | |
| Disk busy | 7% | 5% | |
| CPU time withheld from the median host; the worst | 12; 26% | 11; 55% | |
| **Why the last were last** | One loader paces all | The leader, whose peer lost 55% of its CPU time | The killed node's peer. The node was ready 6 s after its start |

The echo runs on one machine, whose own delay varies, so these limits are rough: a write took 2.2 round trips in one run and 6 in the next.

What stands in the way now:

- **The load suspended nodes 393 times,** nearly all as silent. The suspicion timeout does not follow hosts that stop for longer than it.
- A collector makes 59,000 socket writes a second, and other nodes 24,000 for their 10,000 transactions. The tunnels' cost for each packet is part of the round trip.
- `charging` still fails when several hosts are slow ([STR12](bugs/STR12.md)).
- One process loads everything.

## One machine, four nodes of six workers

32 vCPUs of an AMD EPYC, 2 million subscribers, a profile-guided build of e0c8f01a, one run of `benchmarks.timeline` each. The data directories are in `/dev/shm`, because
[the disk](disk_limit.md) carries only half of these rates.

| | `charging`, 850,000 tx/s, 60 s | `charging`, 1,000,000, 60 s | `telco`, 4,000,000, 15 s | `telco`, 5,000,000, 15 s |
|---|---|---|---|---|
| **Completed** | All | 99.8% | All | 97% |
| **Limit:** the rate at which the workers' user time under overload fills 24 cores | 1.2 to 1.4 million | The same | 6.3 million | The same |
| Typical request; slowest 1% of the worst type | 2.1; 12 ms | 2.6; 238 ms | 1.4; 6.2 ms | 283; 582 ms |
| A second's p99 before rows expire; afterwards | 3 to 7; 7 to 15 ms | 4 to 8; 10 to 17 ms | | |
| Workers, of 24 cores: user code; kernel | 16.8; 6.9 | 17.9; 5.9 | 15.0; 8.8 | 18.4; 5.2 |
| ... of both, polling for messages | 2.1 | 1.8 | 4.1 | 1.8 |
| Polling share of the busiest worker | 2 to 6% | 0 to 5% | 4 to 6% | 0 |
| Generator; disk threads, of 8 cores | 4.4; 0.9 | 4.7; 1.1 | 6.6; 0.7 | 7.1; 0.9 |
| Log; checkpoints, MB/s | 440; 180 | 540; 175 | 345; 165 | 415; 175 |
| **Why the last were last** | [Bursts of expiry](row_expiry.md#bursts), and two stalls of 0.1 s | The backlog of the warm-up for 4 s, and saturation in the last 8 s | Not examined | The generator's CPUs are full, and so is one worker |

The machine mostly computes. What stands in the way of 1,000,000 tx/s within 5 ms:

- **The disk** would have to sustain 700 MB/s.
- **A backlog makes a transaction dearer,** from 17.5 to 19.4 µs of user time, so the capacity with a backlog is about the offered rate and a stall takes seconds to work off.
- Both `charging` runs had a stall of about 0.1 s after 25 to 27 million transactions. Its cause is unknown. Eight cores with the same rate for each partition did not show it.

A second run at 1,000,000 tx/s, with smaller batches of expiry and on another machine with 0.3 cores of steal time, was saturated throughout: 949,000 completed, at 21 µs of user time.
At 500,000 tx/s on the disk, a second's p99 was 1.6 to 3 ms while the disk kept up, and mostly 3 to 8 ms around its slow phases, in which the workers take 60,000 to 70,000 page faults a second for the log's backlog.

## 48 machines, before and after the pacing of writes (a4f7a569)

`charging` on 2.4 million devices, not at full size, with 1,200,000 tx/s offered for 15 s. The hosts have 4 cores and two workers. [many_machines.md](many_machines.md) has the other rates.

| | No pacing | A budget of 2,000 writes a second |
|---|---|---|
| **Completed** | 439,000 tx/s | 1,011,000 tx/s |
| **Limit:** the same hosts as eight clusters of 6 | At least 1,114,000 | The same |
| Typical request; slowest 1% | 106; over 1,000 ms | 118; over 1,000 ms |
| Bare round trip, p50; p99 | 14.2; 37 ms | 2.5; 29 ms |
| In the server, p50: half of the hosts; 90%; the last | Not evaluated | Up to 66; 131; 262 ms |
| Workers of the median host: busy; waiting for a CPU | 74; 25% | 75; 25% |
| The median host: kernel and tunnel | 39% | 33% |
| Its socket writes a second | 21,600 | 5,600 |
| Disk busy | 5% | 5% |
| **Why the last were last** | Packets queued at the hosts | The last host lost 34% of its CPU time |

With pacing, workers wait a quarter of their time for a CPU while a third of the host is idle. The tunnel's threads probably share their cores; that was not tested.

## 100 million devices on 96 machines (4ba51152)

The data has its full size, but these hosts did not hold a quarter of the rate. [many_machines.md](many_machines.md) has the settings and the other runs.

| | Load | `charging`, 250,000 tx/s offered for 20 s | Restart of all |
|---|---|---|---|
| **Took** | 783 s | 124,000 tx/s completed | About 15 s |
| **Limit** | 150 s: 16 loaders send 210 GB at 90 MB/s each | All of it, in about 3 bare round trips of 15 ms | Not measured: reading 4.5 GB |
| Half; 90%; last | Loaders: 761; 779; 783 s | In the server, p50: up to 131; 262; over 1,000 ms | Not recorded |
| Typical request; slowest 1% | | 1,470; over 2,000 ms | |
| Workers of the median host: busy; waiting for a CPU; waiting for messages | | 36; 23; 41% | |
| The median host: user; kernel and tunnel; withheld; idle | About 8; 21; 18; 53% | 17; 35; 10; 38% | |
| Disk busy | | 4% | |
| **Why the last were last** | Each batch waits for all hosts, because of the unique key | The last host lost 62% of its CPU time and retransmitted 530 segments a second | |

The hosts mostly waited for the slowest ones, and spent their busy time on refused requests. What stands in the way:

- **The durable epoch needs every group,** so a group that cannot keep up stops all writes after 5 s. It would have to give up partitions within that time, or refuse only its own writes earlier.
- **Packets.** A node of 96 has a link to every other, and few frames meet in one write. Routing in two levels is not built.
