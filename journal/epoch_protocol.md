# The epoch protocol

Goal: at most 200 ms from acknowledgement to "durable", linear traffic, and under 5% of a core for an
idle node. All figures come from a 32-core machine that other builds and tests kept at a load
average of 35 to 130, and from one run each.

## One message each way per epoch

Sending the new epoch, the watermark and the durable epoch as soon as each is known takes three
broadcasts and two reports per epoch. Pipelining them on one 40 ms tick takes one of each and 120 ms.
Only the pipelined form was built. The unit test measures 120 ms in simulated time. The one run at
250,000 tx/s on 24 nodes had a load average near 100 and overloaded the cluster (request p99 2.6 s):
46% of its epochs were durable within 200 ms, and all within 1 s. It says nothing about the target.

## Idle cost

Percent of a core, 24 idle nodes:

| | Leader: control, worker, log | Other node: control, worker, log |
|---|---|---|
| 40 ms epochs (load average 130) | 4.3, 1.7, 1.4 | 0.7, 1.5, 1.1 |
| 80 ms epochs while idle (load average 36) | 4.0, 1.8, 0.6 | 0.7, 1.7, 0.7 |

The guess was that epochs dominate the leader's control thread, so that doubling the interval would
halve it. Only the log thread halved, although the different loads blur the comparison. The change
stays because it also halves the idle log. The leader still misses 5%; heartbeats are the next
thing to profile.

## A quorum does not know the durable epoch

The design restarts from the highest watermark on any responding disk. Counterexample, found by
reasoning: A alone reports D durable, B is admitted before it has synced D, A fails, and power fails.
B and the arbitrator form a quorum and would restart below D. The watermark file now stores the term
of a close record that the watermark covers, the view stores when each node became live, and
recovery waits for a disk whose watermark postdates its admission, or for a whole group.

The simulator found the rule's cost (`--seed 40057 --faults crash,damage,disk,power,stop` at 75d4432):
in one group of three, the last live node was admitted 20 ms before it crashed and another node had
lost its watermark file, so recovery waits although the third disk knows the durable epoch. Proving
that needs the live sets of earlier views, which a view does not keep. A later rule accepts one lost
watermark once all disks and the arbitrator have reported, because two processes sync each durable epoch.

## Passing an unhealthy disk

If the watermark waits for a stalled disk, a peer that joined by copy never restores the watermark,
never counts for P2, and so the stalled node is never failed. The first fix left unhealthy disks out
of the watermark unconditionally. The simulator broke it in 2 of 15,000 seeds: the leader advanced on
the last report of a peer whose disk had just been destroyed, and no disk restored the restart epoch.
Now the peer must have reported after the disk was listed as unhealthy, and an unhealthy disk stops
counting for P2 at once. Falling back to a lower restart epoch was rejected: with one rolled-back
disk it could fall below the durable epoch.

A sweep of a million seeds found the remaining case: a partitioned node never learned that the watermark
had passed it. The watermark now passes a disk only if no peer counts for P2 yet, and only after the node
has answered an announcement that lists it. The same sweep failed a healthy node that lagged one close
record behind a dead peer's last report, so lag now counts only once a peer has closed a further epoch.

## Which reports end a group's silence

Writes stop when a group without witness logs has not reported for four epochs. In 0.2.0, any report under the ID of
a live node ended that silence. If both nodes of a group died before witnesses had its log, and only the first
restarted, the other groups resumed, and the later recovery discarded 5 s of their commits. In the simulator that
was 30 of 30 writes, and is now none.

Comparing the incarnation was not the whole fix:

- A node that is being promoted is listed as live before it has shown that it can complete its log, so its reports
  do not count either.
- A new leader counted from zero, so each change of the leader allowed writes for another four epochs. It now
  continues from the last announcement.
- Those two rules would stop all writes during an ordinary promotion whenever the dead node was the leader, because
  only it knew that the witnesses had the log. So announcements now carry that fact.

## Epochs that no survivor has heard of

With the arbitrator's log, a rack that was absent for 60 s can take over from one that has died. Its leader then
continued from the last announcement that it had received, 1,500 epochs below those in the promoted logs. Durable
epochs advanced, but no new commit became durable, and `get_outcome` waited, for as long as the absence had lasted.
The rack loss benchmark found it in 6 of its first 21 cases of 60 s.

A node now raises its announced epoch to the one that its disk has closed, and to that of any seal. After a pause of
12 s, the durable epoch was 28 without this and 308 with it. The first simulator scenario passed without the fix,
because it cut off the leader's rack, whose leader kept counting.
