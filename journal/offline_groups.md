# Offline groups

## Problem

With both nodes of one group dead, the other groups acknowledged writes for 1 to 5 s, then refused
everything, and the group's restart discarded those writes in a cluster recovery. Witnesses now hold
the log of every group that lacks a replica, so the last commits of such a group exist elsewhere.
Three things still tied the other groups to it: locks of transactions that it coordinated, the
watermark, which waits for every group's disk, and the quorum rule.

## Where the end of the log goes

| Option | Why not |
|---|---|
| Leave it with the witnesses and sync their files | Once later epochs are durable, these records are durable data. They would need their own replication when a witness is replaced, a place in the disk summary, and rules for recovery |
| Let the witnesses continue the log as a primary without rows | Closing an epoch needs the prepare table, and it adds a second kind of failover |
| Put it in the view | About 1 MB for a group under `telco`, and unbounded during a bulk load; every client receives the view |
| Rows of a system table, written by a transaction | Needs a hidden table, keys that hash to a chosen partition, and exemptions from the memory limit and the write refusal that a silent group causes |
| **Two record types in another partition's state** | Chosen: 60 lines, and replication, copies, checkpoints and the loss of that group need nothing new |

The seal waits only for the records after the last synced close. The log for a replica that stopped
minutes earlier can be gigabytes. It first stayed in the witnesses' scratch files, so a power loss
followed by the destruction of the last replica's disk lost the group. The holders now extend their
copies backward after the seal, paced and within a share of their free memory. The seal in the view
does not change: a replica before its base asks the holder, and counts as behind only once answered.

## Who answers for an offline home

The first design let the witnesses track decisions from a snapshot and answer takeover requests. That
fails when a participant returns from its own outage while the witnesses are gone: its prepares would
block its closes, and so the watermark of the whole cluster. The decisions are now in the view, and
each participant resolves its prepares locally.

The holder has no state of the sealed partition. A first idea needed no snapshot: a decision of a
durable epoch has been delivered, so the log since then has all others. That is wrong for a participant
that was itself offline, which the watermark skips. Each close record now repeats the undelivered
decisions, which are those of the last round trip.

## Sealing can be cancelled

The first view changes only a flag and the term. If it also removed the live node, a cut-off replica
and then a lost witness would force a recovery although the group's memory is intact. Nothing acts on
a copy until the second view names it.

## The resume epoch

A deposed leader with the sealed view can keep advancing the watermark without the group. If the
returned group committed in such an epoch, the commit would be reported durable without being on its
disk. Leaders already ignore reports of a later term, so the return starts a term in another group and
resumes at that group's epoch. The epoch is in the view, because a recovery must tell "the return is
not durable, stay offline" from "it is durable, wait for the group's disk".

## The model

`models/offline_group.pml` has 5.3 million states. With two transactions it exceeded 8 GB, and they do
not interact. The variant in which a home forgets a decision too early first passed: the model took
the resume epoch from the home's own partition. It fails once another partition may be ahead.

The first rule against that was an epoch in each acknowledgement, to which the home advanced before it
forgot the decision. That keeps the decision in the log, but a later optimization leaves the effects of
a forgotten decision out of the disk copy, which is safe only if the participant never needs them again.
A participant now acknowledges nothing until its return is durable, which is also simpler.

The simulator was checked the same way, once, with the fault class `offline`. It reported each of four
changes of the code within 400 seeds: a watermark that skips below the seal, a seal without decisions, a
recovery that ignores a durable return, and a replica that keeps its records after the seal.

## The last online group

It first kept a silent node, because no witness could cover it. The simulator then showed both sides of
a split with a quorum and neither able to commit, and two proposers that started and cancelled a return
400 times. That group now fails a node like a cluster of one group, and only a suspicion cancels a return.

## Stopping writes for a group without witnesses

Suspicions take 400 ms for a machine that vanishes, and come from the leader's group, which may be
the lost one. The epoch protocol already sends a message each way every 40 ms, also when a disk stalls.
Writes stop after four unanswered announcements, or four intervals without one. With five, the simulator
discarded up to 305 ms, because the watermark trails the last announcement by up to two epochs. Refusing
on the lag of the watermark alone was rejected: a slow disk would then stop writes at once.
