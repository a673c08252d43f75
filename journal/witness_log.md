# Keeping an absent replica promotable

## Problem

Release 0.1.0 failed a node that paused for 5 s, was cut off for 400 ms without a whole group to
witness, flapped, was slow or had a bad disk, and then released the witnesses. The loss of its peer
rolled back every group: 6,000 to 8,600 acknowledged commits at 30,000 tx/s, in seven ordinary
sequences. `SurvivorScenarioTest` and `tests/fault/test_survivor.py` reproduce them.

## Where the safety decision is made

| Option | Result |
|---|---|
| The view tracks whether each group is covered and each absent node still promotable (the starting design) | Not built. It needs a second view for each failure, a report of each absent node's disk position, and a view that fails a node before its log is trimmed. Each is a race between the planner and the workers. |
| The promoted replica decides by log matching; the view records only the term of each suspension | Built. The planner may name any running process. A replica that cannot complete its log says so, and another one is tried. |

So the size limit of a witness log is a sliding window that the witness applies alone, with no
backpressure and no view. Learners do not trim it: that would save disk space only while a replica is
held back, and needs its synced position. Removed with the old design: `suspension_timeout`,
`use_witnesses`, the request to end a suspension, the second view after a kill, the wait for staggered
timeouts, the limit of four witness sets, and the rules that a witnessing group neither suspends nor
admits.

A flag "promoted from memory" was the first idea. It fails when the only witness dies and the former
primary is promoted again before the new witness has a record: the empty set blocks a node that has every
commit. A term for each suspended process covers both cases.

## How new witnesses get the log

| Option | Result |
|---|---|
| Former witnesses keep their part until the replica returns (0.1.0) | Absences now last hours, so a rolling restart of the witnesses loses the log. |
| New witnesses catch up before they acknowledge | Not built: the group stalls for the transfer of up to 2 GiB. |
| They acknowledge at once, and copy older records backward | Built. The log is always contiguous, each piece is verified by the position that it ends at, and the primary's memory is one more source. |

At first the primary's stream started at the durable epoch, and commits waited for those records.
[witness_start.md](witness_start.md) describes why they are now backfilled too.

## Splits

Survivors witness each other, so a split is a set of suspensions and needs no longer timeout. The price is
that one ack set no longer contains a whole group. The simulator found three consequences in the first
400 seeds:

- With two groups and an arbitrator that reaches both, each side of a split between them had a quorum.
  They took the leadership from each other 300 times a second, and both accepted requests. A node now refuses
  when none of its witnesses is reachable, and a live leader is replaced only by a node that can commit.
- A side that lacked a whole group won, failed a node for want of witnesses and then died. Such a side now
  proposes later, and a cluster of several groups never drops a node that may have its memory.
- The same hole existed for a drained node, when the only other group had not answered the last probe.

One sequence got worse. With two groups, one paused node in each, and the death of both peers within
400 ms, release 0.1.0 lost nothing because it committed nothing in that time. That state cannot be told
from a rack failure, which must resume within 150 ms.

## Bad disks

Suspending the node would have protected it in a cluster of several groups with no new field, but not in a
cluster of one. The view now lists bad disks, and the epoch protocol treats their return like an admission.
A live node with a stalled disk would queue its log without limit, as learners already did. It now skips
records and starts a new image, which reuses the path of a copy whose checkpoint failed.

Learners first skipped records too. In about one seed of 3,000, a learner with a healthy disk caught up faster than
that disk wrote, skipped, and became the last replica with a disk that restored nothing, so no epoch became durable until
a slow checkpoint ended. A learner now withholds its acknowledgements instead, and a checkpoint without a base is not paced.

## Models

| Model | States | Time | Variants, all violated |
|---|---|---|---|
| `promotion.pml` | 14.8 million | 40 s | 7 |
| `witness_log.pml` | 782,000 | 6 s | 6 |

`witness_log.pml` found a loss with no crash at all. Witnesses move from one group to a second and back
before the backfill has ended; the first group is then too far behind, restarts its log, and discards the only
copy of the older part. I had seen that case and judged it rare. The witness now keeps its earlier archive and
backfills from itself.

`promotion.pml` does not detect the removal of one rule, that a replica adopts pieces only from a more recent
log. A counterexample needs six terms. With five LSNs and three replacements, `witness_log.pml` did not finish
within 100 s.

## Fetch rate

One piece for each round trip made the promotion after a simulated pause of ten minutes take 835 and 917 ms
(groups of 2 and 3, pieces of 256 bytes). A witness now answers with a window of pieces, so its disk reads
overlap the replica's work.
That brought both under 500 ms. On real processes it changed nothing: 289 MB of log, from 45 s at 60,000 `telco`
tx/s in the group, took 2.85 s before and 2.79 s after (one run each, an unoptimized build on a busy machine).

The rate is that of one worker applying records: a profile is flat, with no function above 5% on that thread. On
24 nodes at 250,000 tx/s, a pause of ten minutes left 0.9 GB and a promotion of 11 s, against a target of 500 ms.
No design that keeps only a log can meet that. Witnesses that hold rows could, at the memory of another replica.

During those 11 s no epoch became durable, so the other groups refused writes too. The replica now predicts the
duration from its progress, and the group goes offline if it exceeds 1 s. The first version cancelled that seal four
times in 120 ms, because a node's state is unknown for a moment in each new term.

## Memory of the surviving replica

A peer keeps log in memory for an absent replica even though witnesses hold it: that is the only other source when a
single witness dies. The limit was 128 MiB for each partition. It showed as a growth from 410 to 700 MB with two partitions
on a worker, and would have reached 1.5 GiB with twelve. `catch_up_log_bytes` is now a worker's limit, 256 MiB.
