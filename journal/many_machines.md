# Real machines and a million seeds

The current figures are in docs/performance.md. Commit 87da918 has those of the first
series, with up to 40 million subscribers, which led to the fixes below.

## Found on real machines

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| A 5 s stall and 1,100 to 2,700 errors after the heal of an 8 s partition | Membership reset its own links, so the node became primary while the connections of clients and other groups were in TCP backoff | Close a connection after two retransmission timeouts | 400 ms, no error |
| About 10,000 errors in each split | Requests went to the primary's peer, whose forwarder filled and answered "overloaded", which the retry budget makes final | The forwarder answers "not primary" | No error, in one run with fewer rows |
| One machine of 24 was repeatedly failed as slow | A scheduling delay of 2 ms is below the round trip | Add four shortest round trips to the threshold | None in an 8-minute run with groups of 2; still some with groups of 3 and during a restore |
| A node with a good disk was left out of a recovery | The delay was skipped once all processes answered, not once all had read their disks | Wait for the disks, up to `recovery_delay` | Two nodes still missed that delay at 15 million subscribers |

A short `TCP_USER_TIMEOUT` was considered for the first row and not tried: it also closes connections whose
receiver merely does not read.

## The faults again, on b3c2a9a

The data sets were smaller (6 million subscribers in groups of 2, 500,000 in groups of 3), so only the rows that do not
depend on the size compare well.

| | First series | b3c2a9a |
|---|---|---|
| Errors in a split with groups of 2; of 3 | About 10,000; 90 | 0; 0 |
| From the heal until all nodes are live | 3.4 s; 2.9 s | 0.9 s; 1.3 s |
| Nodes failed as slow during a load, a restore or steady traffic | Several | None, but the restore took 6 s instead of 38 s, and groups of 3 ran for only 45 s |
| Bulk load, subscribers/s | 77,000 | 137,000 |

One generator dropped 382,450 arrivals in 21 s without a fault. All its errors were arrivals that had waited half of the
5 s timeout before their start, and the other generators saw nothing. The generator machines were about 95% busy with
their tunnels, so a loss of CPU time to the host is likely, but it was not recorded.

## A connection that stalls in one direction

On b3c2a9a, two of 56 clusters in the saturation runs (6 and 12 nodes, no injected fault) stopped their
durable epoch and refused all writes until they were killed, one after 70 s. All nodes stayed live, and no log names
a cause. In both, one worker's oldest prepare aged by 1 s each second, while a worker of another group answered 8,000
to 32,000 of its resolution requests a second. The first case showed that no answer arrived, and the second why:

```
ESTAB 0 1318856 timer:(persist,192ms,0) mss:59948 lastsnd:10576 lastrcv:20 rwnd_limited:10496ms
                notsent:1318856 snd_wnd:58368
```

The receiver had nothing unread, but its window was smaller than one segment, so the sender (Linux 7.3, MTU 60,000)
waited for the persist timer. That timer had not fired in 10 s. Probably each incoming segment restarts it, and the
participant repeats its requests every `resolve_interval` of 5 ms, so the retries sustain the stall.

Nothing closes such a connection. `check_deliveries` skips a link with recent input, and otherwise looks only for
unacknowledged data and retransmissions, of which there are none. `TCP_USER_TIMEOUT` did not end it. Heartbeats
between groups use the control connections.

The window was 114/256 of the default receive buffer of 131,072 bytes. Linux estimates that ratio of payload to memory
from recent segments, so a few messages of about 540 bytes lower it. On loopback, a dozen messages of 12 KB followed by
small ones gave a window of 51,200 and a segment of 60,928 bytes, and the next large write waited 0.2 s for the timer.

| Option, in that reproduction | Result |
|---|---|
| `TCP_MAXSEG` of 16 KiB | No wait. It would quadruple the packets of a copy on these machines |
| Raising `SO_RCVLOWAT` once, which grows the buffer to 1 MiB (cac3ba7) | No wait; the window stays above 400,000 bytes |
| `SO_RCVBUF` | Not tried: it disables autotuning, and `rmem_max` would cap a copy near 100 MB/s at a round trip of 2 ms |
| Closing a link whose queued bytes make no progress | Not built: it would also close the connections of slow readers |

`SocketTest.ReceiveWindowExceedsTheSegmentSizeAfterSmallMessages` fails without the change. It has not run on these machines.

## Found by the simulator

The first 200,000 seeds had four failures, and later sweeps showed the rest.

| Failure | Change |
|---|---|
| P2: a rolled-back disk reported first, and its watermark became the restart epoch | The durable epoch must be known without any one restarted disk, or all live disks must report |
| P5: only nodes outside the leader's group reached the arbitrator. They relayed evidence of a quorum on both sides of a split, and nobody proposed | Nodes also supervise when no proposer answers |
| A copy restarted forever with a 1 KiB log limit | A stream retains at least `uncommitted_log_bytes` |
| The last replica had a checkpoint but no watermark file yet | No admission without that file |
| The watermark passed a failed node on an old report of its erased peer | Only reports of the current term count |
| Recovery waited for the watermark of a node that the view did not list, and no command could end the wait | `status` names the node and `declare-stopped` accepts it. Deciding it automatically needs a history of live sets in the view |
| A deposed primary that had also opened a scan refused a later page as an invalid argument | It answers "aborted" |

## Wrong guesses

- That scan failure looked like a delayed open request. A fix for that left the seed failing and was dropped.
- A history check reported writes that no client had sent. It had read the file 0.8 s before the recorder
  sent the first of them. The complete file passed.
- A check with a guessed clock tolerance of 50 ms reported a stale read. A UDP exchange then bounded the
  offset of the two recorders' clocks to 81.5-83.0 ms, with the reader's ahead. With 83 ms the history passed.
- The first saturation sweep allowed 7.9 s for a 5 s run and lost most reports, so it was discarded. So was a
  split directly after it, with 28,000 errors for each generator; the sweep had probably not ended. With 48
  nodes each run took about 30 s, for a reason that was not found.
- Larger batches were expected to cut the latency. With three generators, `--batch-us 2000` instead of 300
  gave a p50 of 10.5-14.6 instead of 13.1-16.2 ms, but the bare round trip fell as much. The default stayed.

## 48 machines with shared links and the paced guard (1b572117)

The question that one machine cannot answer: on hosts of uneven and changing speed, does a node of 48 complete as much `charging` as a node of 6, and do requests still fail
below saturation ([STR12](bugs/STR12.md))?

It does not. 48 hosts of 4 cores ran two workers each with TLS, first as eight clusters of 6 and then as one cluster. Sixteen generators offered `charging` on 2.4 million devices with
`--timeout-ms 1000 --max-send-delay-ms 100 --batch-us 2000`. Each figure is one run of 20 to 30 s; the build had `-O2` and no profile. [The time table](time_breakdown.md) has the method.

| | 8 x 6 nodes | 48 nodes |
|---|---|---|
| 2,000 tx/s: p50; bare round trip | 11; 1.7 ms | 22; 1.7 ms |
| 250,000 tx/s: errors; p50; p99 | 0; 24; 115 ms | 114,961; 90; 1,002 ms |
| 500,000 tx/s: errors; p50; p99 | 982; 29; 165 ms | 3.3 million; 135; 1,004 ms |
| Completed of 1,200,000 tx/s | 1,005,000 | 497,000 |
| ... socket writes for each transaction | 0.41 | 1.9 |
| ... median host: user; kernel; idle; withheld | 30; 32; 27; 8% | 30; 40; 22; 7% |
| ... its workers: busy; waiting for a CPU | 78; 26% | 77; 31% |

- **The hosts are bound by packets.** From 250,000 tx/s on, a node of 48 makes about 20,000 socket writes a second, and the kernel and the tunnel take 40% of the host for them.
  A host that loses half of its CPU time manages 10,000, and its group backs up. Its peer then sends 6,000 status requests a second.
- At 41 tx/s, a node of 48 still makes 4,300 socket writes a second, and a collector 21,500.
- **A wrong guess:** the 120 suspensions in three minutes were not the cause. With a suspicion timeout of 200 ms and control timeouts of 1 s, 250,000 tx/s had 246,602 errors.

## With writes paced by the delay of the links (a4f7a569)

The question: does the pacing lift 48 nodes toward the rate of 6 on such hosts, and which budget is best?

It does. This is another set of machines, with the method of the last section. The processes were killed and restarted with each value of `network.congested_flush_rate`, in the order 4,000, 0,
2,000, 1,000. Each figure is one run, of 25 s at 250,000 tx/s and 15 s at 1,200,000, and the hosts' noise changes between runs.

| Budget | 48 nodes: 0 (off) | 4,000 | 2,000 | 1,000 | 8 x 6 nodes: 0 | 2,000 |
|---|---|---|---|---|---|---|
| 250,000 tx/s: errors | 138,027 | 11,995 | 2,019 | 634 | 0 | 0 |
| ... p50; p99, ms | 108; 1,004 | 65; 199 | 80; 173 | 103; 219 | 18; 73 | 18; 52 |
| ... socket writes a second, median node | 17,400 | 5,900 | 4,200 | 4,000 | 14,500 | 10,000 |
| Completed of 1,200,000 tx/s | 439,000 | 592,000 | 1,011,000 | 1,063,000 | 1,002,000 | 1,114,000 |
| ... socket writes a second | 21,600 | 10,700 | 5,600 | 4,800 | 9,900 | 6,200 |
| ... bare round trip, p50, ms | 14.2 | 11.8 | 2.5 | 4.2 | 2.7 | 3.9 |

- With 2,000, a node of 48 completes 91% of a node of 6. That overstates the ratio, since the faster small clusters completed all that was offered.
- **Latency pays for it:** the p99 at 250,000 tx/s is 3.3 times that of 6 nodes, because each hop waits for its paced write. Routing in two levels would need fewer writes without the wait.
- In the one generator whose intervals were read, all errors of the run with 2,000 fell into one second near its start.
- A collector still makes 12,000 to 23,000 writes a second.

## 100 million devices, and 96 nodes

Two questions that one machine cannot answer, since one copy of the data is larger than its memory:

1. Do 48 machines of 8 cores hold 100 million devices at 1,000,000 `charging` tx/s for 10 minutes, through a kill, a pause and a replaced node? How long do the load, a rejoin and a restart
   of all take? Fewer nodes do not fit: each has a disk of about 24 GB, and needs twice its data plus 2.1 GiB.
2. At saturation, does a node of 96 complete 80% of what a node of 6 does?

### First attempt: the load collapsed

48 hosts of 8 cores and 4 workers, so 384 partitions. These hosts were oversubscribed: the hypervisor withheld 14% of all cores from the median host and 35 to 57% from the worst ten, most of which
sent under 25 MB/s while others sent 100.

| Loaders | Settings | Result |
|---|---|---|
| 20 | Default | 270 views in 70 s, a durable epoch 14 s old, and 50 MiB on each node. The cluster recovered when the loaders stopped |
| 5 | Membership timeouts of 0.5 to 2 s | 57 views in 60 s and 100 MiB on each node, while each loader sent 100 to 150 MB/s |
| 1 | Default | 200 views in 60 s, and hardly any progress |

A loader kept two batches of up to 1 MiB in flight for each partition, which is 768 MB. Heartbeats waited behind them, each suspension added the traffic of two witnesses, and each refusal or new view
made the loader send its batches again. **A wrong guess:** longer timeouts and fewer loaders would be enough.

### Second attempt: the data fits, but the rate is missed by far

96 hosts of 4 cores with two workers and TLS, and 16 generators. The build was 4ba51152 with `-O2` and no profile, which has the [loader's window](bulk_transfer.md). The hypervisor withheld 10% from the
median host and 55 to 70% from about a dozen. The bare round trip under load was 13 to 15 ms at p50 and 140 ms at p99. Each figure is one run.

With default settings, 8 loaders stored 45,000 devices a second and caused 229 views in 50 s. A batch with a unique key is a transaction in up to all partitions, so its latency kept the window at
its minimum. The runs below had a minimum of 3 MiB, and these settings: `min_suspicion_timeout` and `slow_node_delay` 300 ms, `descheduled_worker_timeout` 1 s, and `exclusion_timeout`,
`control_timeout` and `connect_timeout` 2 s.

| Step | Result |
|---|---|
| Load of 100 million devices by 16 processes | 783 s. Each node holds 4,230 MiB, and its directory has 4.4 to 5.3 GB. The balancer moved partitions throughout |
| 1,000,000 tx/s for 20 s, timeout 2 s | **255,000 completed a second; 18.2 million errors** |
| 250,000 tx/s for 20 s, timeout 2 s | **124,000 completed a second; 2.6 million errors** |
| 100,000 tx/s for 240 s, with a kill, a pause of 1 s and a replaced host | **1.05 million errors (4.4%);** p50 131 ms. They began before the first fault. None came in the last 120 s, after the slowest host was destroyed |
| Restart of the killed node from its disk, under that load | 15 s |
| Copy to the new host, under that load | 28 s |
| SIGKILL of all processes at 100,000 tx/s, without `/dev/shm` and the page cache | All served again after about 15 s, from the last durable epoch that `status` had shown. The disks kept unsynced writes, so this was no power loss |
| `bench verify` after that | The four checks of money and the comparison of replicas passed in 93 s. **The check of the unique index did not complete:** a refused lookup failed it (fixed), and in a second run its scan restarted twice in 11 minutes ([OPS171](bugs/OPS171.md)) |

No answer was wrong. A node of 96 completed 2,700 tx/s, against 23,000 for a node of 6 on earlier, better hosts. Clusters of 6 did not run on these.

**One slow group stops all writes, and the refusals keep it slow.** Once the durable epoch is 5 s old, every node refuses writes. The clients repeated each about 12 times, so a node refused 19,600
requests a second and made 13,400 socket writes, and the slow hosts got no relief. A client that holds refused writes completed 184,000 of 250,000 tx/s in 30 s, with a timeout of 5 s and one slow host fewer, so the
runs do not compare well. The long `slow_node_delay` that the load needed also kept the slowest hosts from being suspended.

In one more run at 250,000 tx/s, a promotion took 93 s: [STR14](bugs/STR14.md).
