# Copies between cores

## Problem

A worker of a node with six needed 20 to 23 µs of user time for a `charging` transaction, and the same code without sockets needs 11. On the EPYC, `memmove` was 13% of an overloaded worker's samples.
The profile is otherwise flat: no instruction has over 0.44% of the samples, and callgrind finds no function of tessdb with over 7% of the instructions. A transaction's 2.7 KB of frames
cross between cores up to three times, and its 900 bytes of log are written to two cold buffers on each replica.

## Changes

Their own effects are shares of a worker's samples, from one profile before and one after. They were not timed alone, because runs of one build differ by more than each of them.

| Change | Before | After |
|---|---|---|
| A thread reuses the buffers of received batches, and prefetches them for writing | `get_send_buffer` 1.8%; code without symbols, mostly the allocator, 1.7%; copies of growing batches 0.3% on a Xeon | Not among the first 14; 1.5%; not measured |
| It prefetches the batches of its mailbox | `deliver_local_frames` 1.8% | The loop that now includes it has 2.6%, so the stall may only have moved |
| The mirror uses non-temporal stores | Its copy 0.6%, of 1.4% for the mirror, on the Xeon | 1.3% for the mirror on the EPYC. With batches of one request it has 4.5% on the Xeon, where storing the slot waits for the copy |
| An entry is trimmed without first joining its chunks | 0.3% on the Xeon | None |
| The optimized build is also trained with several workers, and optimizes 99.9% of the time for speed instead of 99% | The shared connections had no profile | Not separated |
| All together: `memmove` at 800,000 tx/s; under overload | 6.6%; 12.9% | 4.6%; 7.7% |

## All together

44717a8d and 26d057e3 alternated, both built with a profile, on 4 nodes of 6 workers with 300,000 devices. The host was busy in the first two pairs and quiet in the third.

```sh
python3 -m benchmarks.timeline --nodes 4 --workers 6 --subscribers 300000 --workload charging --rate 800000,1300000 --duration 5 --columns 2 -- --no-ledger
```

| | Before | After |
|---|---|---|
| Worst p99 at 800,000 tx/s, ms | 51.7, 57.6, 3.84 | 6.30, 8.06, 4.02 |
| Workers' user time there, polling included, cores | 17.2, 17.9, 16.1 | 15.8, 16.2, 15.7 |
| Steal time there, cores | 1.7, 3.0, 0 | 0.4, 1.7, 0 |
| Completed of 1.3 million in the first 3 s, in 1,000 | 977, 815, 954 | 978, 960, 1,153 |
| Worst p99 of `telco` at 4 million, ms; steal time | 5.1, 11.3; 0, 1.1 | 13.4, 42.5; 1.1, 0.9 |

The old build had more steal time in two pairs, so only the third compares them: 2% less user time at 800,000 tx/s, and 16.7 instead of 19.4 to 20.9 µs under overload. `telco` shows no gain.

**The profile-guided build matters more than all of these.** Earlier entries measured without one, and found 750,000 to 910,000 tx/s.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Fewer hops for a handoff | See [handoff_minimum.md](handoff_minimum.md) | The workers complete 1,000,000 tx/s with six hops. The [disk](disk_limit.md) is the nearer limit |
| Only the primary trims and encodes the log, and sends the result | 7% of the instructions, less 250 bytes of traffic | A second kind of stream, with its own recovery |
| A lock-free mailbox | Under 1% | |
| A faster generator for `telco` | | Its profile is flat too. Its largest item, 3%, is the cache miss of a finished request |
