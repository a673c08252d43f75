# The arbitrator's log

## Problem

In 0.2.0 the survivors of a rack outage witnessed each other. If the rack was only paused or cut off and the
survivors then died, a node of each group was alive and acknowledged commits were gone: 75 to 1,577 at 8,000
operations/s. That breaks P1. If the dead nodes never returned, no command started the cluster either.

A commit is safe only on all running nodes of some group, or outside the groups.

| Option | Judgement |
|---|---|
| Wait 400 ms and then fail the silent nodes (0.1.0) | Keeps P1 only for pauses under 400 ms, and misses the 150 ms target. Not restored, because the third option was ready first |
| Never suspend without a whole group | A rack failure stops the cluster |
| The arbitrator witnesses | Built. Its workers reuse `ReplicationService` and `WorkerMonitor`; the new actor has 40 lines |

## The quorum rule

With the old rule, an arbitrator that is in every ack set is a quorum by itself and can never be replaced.

| Rule | Result |
|---|---|
| A voter of every group, and the arbitrator or one whole group (the starting design) | Rejected on paper. With one rack down, the death of one more node leaves no quorum, where 0.2.0 took that group offline. And a rack that returns from a power loss is no recovery quorum with the arbitrator, because one of its nodes with an old disk could have completed a quorum of the other rack |
| The arbitrator and any one voter, or all voters | After a crash of the arbitrator, one node that does not return blocks the cluster |
| The arbitrator and a voter of half of the groups, or more than half of the groups whole | Built. It has neither fault from two groups on |

The last rule no longer implies that a quorum reaches every group. Two sides of a split between groups could then both
serve, so evidence for serving also needs a data node of each group, and a live leader is not replaced from the other
side. A quorum also need not contain a data node of the leader's ack set, so the arbitrator supervises and proposes while it
witnesses.

## Ended processes

Two quorums must intersect. So after a rack's processes have ended, either the other rack can drop a crashed arbitrator, or
the restarted rack can take over from a dead one; not both.

The first version (5f4ef4f) followed the starting design: a process stopped voting once its port refused both the leader and the
arbitrator. I judged that a firewall that rejects connections would then cost a declaration and no data. The independent check showed
otherwise. A rack that was cut off by TCP resets for 230 ms needed the operator, and with a pause of the arbitrator it lost 310 to 556
commits. Now only a drain proves that a process has ended. The price: after SIGKILL of a rack, a crash of the arbitrator stops
service until that rack is started again.

Witnesses from an incomplete group remain for two cases: the arbitrator fails while no absent replica needs its log, or it
gets SIGTERM. Without them one more death would roll back every group, as in 0.1.0. A slow arbitrator is not removed,
because that would trade P1 for speed.

## A restart of the only witness during a promotion

I had seen this case and left it as a limit: the restarted arbitrator could not prove that the promoted node had every commit, so
the cluster recovered from disk although no data node had ended. The independent check reproduced it in 6 of 6 runs, and it breaks P1.

| Option | Judgement |
|---|---|
| The promoted node reports that it never committed, and the former primary returns | Not built. Some of its partitions may have committed while others lack old records |
| The arbitrator syncs its log | Not built. It puts a disk into every commit during an outage |
| The view lists the replaced live nodes, and they answer fetches | Built |

## Declarations

The starting design began a generation after every declaration. That discards the last 100 ms of commits although the
remaining rack has all of them, so it breaks P1 when a rack and the arbitrator are lost for good. A declaration continues
the generation where it can, as in 0.2.0. One case must start a generation: the only data voter is a quorum alone, so if
it restarts with an old disk, nobody knows whether it had dropped the arbitrator.

## Every process runs and nothing serves

| State | Cause | Change |
|---|---|---|
| Two groups witness each other, and one restarts during the other's promotion | A restarted witness stayed in the ack set as long as its own group could not remove it | It is replaced at once |
| A promotion waits for a former witness that has restarted (found by the new property test, one state in 4,000) | Removing it from the list was no reason for a view | It is one |
| One disk is empty, and the last live node was just admitted | The rule that two processes have each durable watermark was applied only if the live node had lost its disk | It applies whenever every process has reported |

## Wrong guesses

The simulator's new check of every ack set found four in 28,000 seeds.

- A node that was added to a group made it count as incomplete, and its witnesses were replaced by fewer.
- The replicas of a group that returned from being offline counted as ended, so the group gave up the arbitrator.
- Twice, a process that had only missed the proposer's last probe was left out of the new witnesses.

In one seed of 10,000 a split left live nodes of different groups on each side, and both sides reached the arbitrator. Each
promoted its own replicas in turn, 17 views in 1.6 s, and both served. Suspicions between groups arise one at a time, so no
proposer saw the whole split. A promotion now needs the suspicion of the arbitrator or of the leader.

A rack that returned after a crash of the arbitrator could not be admitted, because a learner was required only after the
term's first commit, which waited for the arbitrator. This was found by reading.

A split took two views in one of five seeds. The wait for all suspicions had been a side effect of waiting for the
witnesses' replies, and the arbitrator replies at once.

## Model

`arbitrator_log.pml` has 5.0 million states and takes 11 s. All five variants violate a property.

## Cost

24 nodes at 250,000 `telco` tx/s, d84e650 and ad9f39f alternately, three runs each, steal time under 1%, without a profile-guided build:
`benchmarks.faults --scenario pause_rack:1 kill_all_but_one_per_group:1 --hold 15`. One worker of the arbitrator receives all writes.

| Milliseconds | d84e650 | ad9f39f |
|---|---|---|
| Stall when the rack pauses | 46, 46, 61 | 64, 73, 56 |
| Stall when it is killed | 57, 46, 48 | 70, 64, 59 |
| p99 while it is paused | 1.2, 1.3, 1.2 | 1.5, 1.4, 1.5 |
| Stall when it resumes | 35, 26, 25 | 9, 19, 10 |

The return is cheaper because the logs no longer move to the first whole group.
