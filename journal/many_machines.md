# Real machines and a million seeds

The current figures are in docs/performance_cluster.md and docs/testing.md. Commit 87da918 has those of the first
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
