# Witness logs and free disk space

## Problem

A witness log was limited by the data size alone. With a rack down, the arbitrator's disk filled, its witnesses stopped acknowledging, and no request was
answered while `status` said `serving: true` ([STR2](bugs/STR2.md)). On data nodes the logs took the space of the redo log ([STR6](bugs/STR6.md)).

## Options

| Option | Judgement |
|---|---|
| Refuse writes at the limit | Not built: a rack may be absent for days |
| Drop records when a write fails | Not built: no alert can precede it, and the voter file shares the disk |
| **A limit that follows the free space; the oldest records go first** | Chosen. The size limit already dropped records, so P1 needs no new argument: a replica that lacks them counts as lost |
| Follow a sudden loss of space at once | Not built: one large temporary file would cost a rack its ability to take over, without a warning. The limit halves at most once in an hour |

## Wrong guesses

- **The planner can compare record bytes.** The files are padded, so a log that fitted by its records did not fit on the disk. With that, and a tolerance relative to the
  capacity, one scenario replaced its witnesses six times instead of twice. It now compares bytes on disk.
- **One file for each group costs nothing.** It lets a drop free space at once, but needs one sync for each group. When the arbitrator's disk turned slow, those syncs stalled
  commits. Groups now share a file while syncs are slow.

- **The reserve takes nothing from the promise.** Release 0.4.0 promised 2 GiB of log, and required that much disk space. On exactly such a disk the reserve left 1.75 GiB to the arbitrator, and as little as
  1 GiB to a data node. The reserve now gives way if the disk has the required size. Only on a smaller one do the releases differ: 0.4.0 stopped all service there, which is STR2.

## Results

The tester's scripts, one run each. STR2: no answer from 27 s after the rack's failure before, and 2.9 million answers without a gap afterwards. STR6: 78,755 failed
requests before, and none afterwards.
