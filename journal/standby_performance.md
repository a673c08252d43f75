# The standby's first measurements

## Problem

No target of the standby had a measurement. `benchmarks/standby.py` gives each site a network namespace and half of the cores, with a delay line between them.
All figures here are from the check build on a host at a load of 60 to 280, most of them on ten reserved cores, with one disk for both sites. They are single short runs.
[The performance page](../docs/performance.md#standby-site) has those at the reference rate.

## What broke

| Case | Result | Cause | Change | Afterwards |
|---|---|---|---|---|
| First copy of 65 MB through 20 Mbit/s | Not complete after 100 s | A reply of 1 MiB took over 3 s. The follower discarded it and asked again, which added load | The timeout is four times the recent silence, and doubles with each late reply, up to 60 s | 55 s. The first replies are still sent twice, so the link carried 129 MB |
| Switchover at 40 ms, `charging` at 40,000 tx/s on 2 nodes | 552, 6,736 and 7,414 requests failed in three runs | A new generation invalidates the client's catalog. Its fetch waited 400 ms behind the resent backlog, and all new calls counted against the limit of one partition | The fetch passes the send window. Calls without a partition share the limits of all | None in that direction in two runs, at a load of 280. One of the two switchovers back overloaded the cluster: 41,117 refusals, and a stall of 3.0 s |
| `cluster finalize` before the standby is upgraded | Found in the code | The standby read records of a version that it does not support, and would have been promoted with that active version | The reader refuses it, and it keeps the last view that it supports | Tested in `test_standby.py` |
| Link volume, both replicas | `telco` 190 to 200 B/tx, `charging` 750 | The reader sent decoded records | It compresses each reply like a log entry | 90 to 106, and 520 to 580 |

A paused standby stopped no commit with `checkpoint_log_bytes = 24MiB` either: two workers, 25,000 tx/s, a pause of 8 s, no error and a longest request of 55 ms.

For the slow link, a reply size that follows the throughput would avoid the repeated replies, but one large record would still exceed a constant timeout.
Accepting late replies is unsafe for base images, because a repeated request can move the cursor to another checkpoint.

## Where the time goes

**A switchover at 40 ms** stalled clients for 650 ms until the first commit: 240 ms until the last epoch was known to be protected, 90 ms for the promotion with its two
rounds of fences, and 320 ms in the client, which stayed at the old site. It learns the view, connects, fetches the catalog and resolves its open writes in turn.

**The primary's other threads than workers** take 4 to 5 µs for each transaction without a standby, and 9 to 14 with one, at 10,400 tx/s for each worker. The profile is flat: wake-ups, direct reads, and
decoding and encoding of deltas, at 1 to 2% each. Each partition is read in each epoch, with an `open`, a read of the segment header and one of the entries.

- Wrong guess: that each partition's read scans the entries of all others. A node read 2.4 times what it wrote, the verification of checkpoints included.
- Each read also decoded the previous entry again, to compare a term. It no longer does; the noise of the host hid the gain (11.9 and 13.4 µs before, 10.8 after).

## Next

- The rise of the request p99 is not within 10% in any quiet run: 0.77 to 1.02 ms, and 1.3 to 2.5 ms at twice the rate before these changes. Worker and reader threads share five cores there.
  Replies now come from the log lane's memory ([subscriptions.md](subscriptions.md#the-cost-at-the-nodes)), which has not been measured with a standby.
- Two of four runs had a protection delay near 450 ms in their slowest of 128 samples. The cause is unknown; other programs wrote to the same disk.
- A promotion after silence takes 4.5 s: 1 s to query the primary and 3.2 s for its lease.
