# Where a witness's log starts

## Problem

A new witness's stream started at the durable epoch, and commits waited for all of it. No epoch became durable meanwhile, so the
next suspension had more to send ([overload.md](overload.md#on-24-machines)). The simulator's links had no rate limit and could not show that.

## What needs which records

| User | Needs the log from |
|---|---|
| The promotion of a suspended process (P1) | The commit LSN of its suspension |
| The promotion of a restarted process | The end of its disk, which is at least the durable epoch of its suspension |
| A seal | A close record of at most the watermark |

Only the first must hold from the first commit on. The other two never held during the transfer, so that period only gains commits.

Starting at what every replica has synced was not built. Commits would still wait for up to 80 ms of log, or for 2 s of it after
a disk stall, and a seal would need a backfill all the same.

Three holes were found by reading, and each now has a scenario or a variant of the model:

- A suspended backup may not know that the witnesses' base is committed. Once a witness had archived that part, it offered the record
  after the backup's commit LSN, which it lacked.
- A witness that returns after a gap keeps only what it knows to be committed. So its successors start there, and not at the commit LSN.
- The watermark can pass the witnesses' base before their backfill ends. A seal would then complete that the crashed replica's disk cannot reach,
  and with the other disk lost, no recovery would start either. Witnesses now answer a seal's holder only after the first backfill.

`witness_log.pml` has 1.1 million states and takes 9 s.

## The backfill is the same work

Simulated pauses of six nodes in turn, as in `OverloadScenarioTest`, with a rate limit for each connection. A cell is the longest
durable lag in ms. The last column is the stall of one pause at 4,000 tx/s and 5 MB/s, after a disk has stalled for 700 ms.

| Design | 12,000 tx/s, 20 MB/s | 12,000 tx/s, 17 MB/s | 10,000 tx/s, 10 MB/s | Stall, ms |
|---|---|---|---|---|
| Start at the durable epoch; a flapping node waits four times the lag | 1,360 | | | |
| The same without that wait | 960 | 1,680 | 1,000 | 334 |
| Start at the commit LSN, and the existing backfill | 720 | | | |
| Also a backoff for repeated requests, and no record below the durable LSN | 480 | 680 | 960 | 472 |
| Also idle for three times each piece's delay | 480 | 560 | 800 | 307 |
| **Instead one piece for all partitions of a worker** | 400 | 480 | 280 | 164 |

The wrong guess was that a backfill costs nothing because no commit waits for it. Commits queue behind its pieces, and a piece that took
over 50 ms was requested again. Idle time between large pieces left the queue as long; smaller pieces need no timer.
The wait of a flapping node is removed.

## Real processes

On 24 machines, the errors of the ten-minute run fell from 4.4% to 0.92%, and the unknown outcomes from 20,400 to 2. Pauses in turn
caused 6,200 errors instead of 310,000. The machines differed, and the later build also takes less CPU time, so this is not the change's own gain.
Most remaining errors are refusals for a node that serves its group alone or has a high steal time.

On loopback the change gains nothing measurable. With 24 nodes, twelve pauses in three alternating runs stalled `telco` at 1.5 million tx/s
for 57 to 98 ms before and 54 to 86 ms after, and `charging` at 180,000 tx/s for 46 to 63 and 44 to 60 ms. In a trace of six nodes, commits resume 4 to 6 ms
after the suspicion. The rest is the survivor's backlog.

Without a fault, two runs of 35 s of `telco` at 1 million tx/s stalled 11 and 15 ms. Two of the three longest stalls coincided with a worker's wait of 5
and 8 ms in the run queue. The longest had neither such a wait nor steal time; the generator's threads were not sampled.
