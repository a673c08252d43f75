# The standby site and the log reader

## Problem

The loss of a site cost everything since the last backup. A second site needs a consistent cut, final outcomes of transaction IDs, and a
former primary that stays out. Subscriptions and point-in-time recovery need the same stream.

## What the standby is

| Option | For | Against |
|---|---|---|
| An ordinary cluster that applies rows in transactions | Needs nothing new at the standby | Loses outcomes, row versions and epochs. Atomic cuts need a commit across all partitions in each epoch |
| An ordinary cluster whose log nests the primary's records | Replication, rejoin and resizing work unchanged; the link carries the log once | Two epoch histories in one `restart_epochs`, two LSN spaces in one `OpenRecordQueue`, and snapshot pieces as revocable records. Outcome retention would count the standby's own epochs |
| Membership and the epoch protocol with a planner of their own | Reuses Paxos and `is_durable_epoch_known` | Both read the terms of log records (`covered_term`, `is_started`), which are the primary's. Admission, drains and stops wait for durable epochs, which end with the primary |
| **Processes without a view that mirror the log (chosen)** | A promotion is the first view of a cluster recovery, so its state is what the primary would have recovered. Almost no change in membership or replication | Its own small protocol for protection and promotion. Each replica reads across the link. No resize of a standby |

The standby takes the cluster ID, so epoch offsets, session tags and visible row versions continue, and a client sees a view with a higher number.

A process changes its role by writing the file `standby` and restarting in place. Resetting a running worker to another partition count and cluster ID would
have touched every component. A promotion needs no restart: `PartitionStore::start_restore` continues from the follower's state if that has no epoch after the restart epoch.

## The reader

- It runs on the checkpoint lanes, behind the control thread's port. A listening lane would have needed a port that existing configuration files give to the next process.
  The control thread copies and encrypts each reply of up to 2 MiB; that cost is not measured at full rate.
- First idea: serve up to the first close record at or above the durable epoch, as a restore does. A reader that has passed that record on a replica with a later durable epoch
  would then get the next epoch, which a recovery can replace. The rule is now that only a close record of a durable, surviving epoch makes the records before it final. It needs no state of the reader.
- Retention is by epoch, not by LSN: one value for all partitions, which each extent compares with its `closed_epoch`.
- Segments are read with direct I/O, so following costs a few reads for each partition and epoch. Extents end after 1 MiB, because a read that starts inside one scans it.

## Fencing

The primary opens no connection. The supervisors ping it, and a ping that echoes a node's clock, after a majority has answered unfrozen, is a lease.

| Option | Result |
|---|---|
| Only tell the former primary | It takes writes between its restart and the message |
| Serve after a recovery once a new epoch is protected | Needs no protocol, but a standby that is ten minutes behind stops the primary for minutes |
| A lease that only the standby renews | A stalled standby stops commits |
| **A lease that the primary renews itself while it has a quorum** | Covers restarts and pauses. A primary that is cut off with its clients needs the third site |

Workers check the lease themselves, because after SIGCONT they answer queued requests before the control thread runs.

`standby drop` first asks the standby whether it is promoted. A fence of a dropped standby is still ignored, because someone who
promotes an old standby to inspect it would otherwise stop the primary for good.

Every promotion skips 100 generations, also a switchover: a fenced site can still recover, and its next generation would otherwise have the number of the promoted one, with other records.

## What failed

- The model found a loss in the first design of the promotion. A process promises, loses its disk, is admitted again before the second promise, and helps to protect a later epoch. The first
  operator's view is not chosen, but a second operator adopts it. The promises are now confirmed in a second round (`PROMISES_NOT_CONFIRMED`).
- The first switchover under load ended 5 of about 2,000 requests as unknown: a write with an open send in an ended generation may have been read. That cannot be after a switchover, so the view says so and the client repeats it.
- The first failbacks copied most partitions again, because the promoted site had no standby yet and removed its log, and the former primary replaced its checkpoints by those of unprotected epochs.
- 7 of 88 further random seeds stalled a partition of the standby. A request after a restart got no reply, probably through the simulator's link to the earlier process, and each reply for another partition extended its timeout. Now only replies to earlier requests do.
- `status` advised a declaration that discarded protected commits, although a promotion would have kept them.
- `get_outcome` answered from the durable epoch, which a promotion can lose. It now waits for protection. A partition does not know the epoch of an old commit, so that wait also applies to those.

## First numbers

Two local clusters of 4 and 2 nodes, 200,000 subscribers, `bench run --rate 5000`, with the check build on a host at load 40. One run, so these show only the order of magnitude.

| Quantity | Value |
|---|---|
| Durable epoch minus protected epoch, 6 samples | 0 or 1 |
| Longest request across two switchovers | 191 ms; none of 60,154 failed |
| `standby switchover`, until the former primary has a protected epoch | 1.0 s and 1.5 s |

## Not built

[subscriptions.md](subscriptions.md) continues this for the other consumers.

- A lagging standby copies moved partitions again. The old owner now keeps their log, but only a subscription asks it.
- No target is measured on separate hosts. [standby_performance.md](standby_performance.md) has the measurements on one.
- Each replica of the standby reads the stream.
- `cluster finalize` does not ask whether the standby supports the new version. `StandbyPing` could carry its highest one.
- `declare-stopped` does not ask the standby what it has protected, so it needs `--ignore-standby` also when it would lose nothing. The check is in the command, not in the server.
- A standby that has followed the declared side of a split finds that by the term of its last record and copies again. Two of its disks can then restore different
  states for one epoch, so `check_common_history` refuses that promotion. Only a unit test reaches that refusal.
- The simulator runs two sites without resizes.
