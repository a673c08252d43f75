# Automatic failover

## Problem

A promotion needed an operator, and a primary that was cut off with its clients kept serving. The targets: clients commit again within 10 s, at most 1 s is lost (3 s after a cut),
the sites never write at the same time, and the loss of the standby or of the third site alone stops nothing.

## Who grants the lease

| Option | For | Against |
|---|---|---|
| The standby or the third site, whichever answers (the first design) | No view change | The third site's lease must not revive a primary that an operator has replaced. Both need the lag, and a record of staleness. After one of them is lost, the primary depends on the other for good |
| Protection itself as the lease: serve for 2 s after the start of the oldest unprotected epoch | No lease messages | A paused node reads an old announcement late, and takes it for new |
| **The standby's existing lease, and a release of the term by either party (chosen)** | The third site decides one bit for each term. A primary without a term needs nobody, so the two can be lost one after the other. Staleness, turning it off and replacing the observer are all the same release | Two views for each suspension |

The existing lease stays beside the new one. With one lease, a release that came after its end would have left the primary waiting for the dead standby.

## The observer has no disk

A term names one incarnation, so a restarted observer can neither release nor use it, and the standby releases it. A disk would help in two double faults: the
standby dies during the observer's restart, and the observer restarts during a failover. It would put an fsync into the second that a release may take, and two copies of one directory would be two deciders.

## What the model and the tests found

- The model: releases at the standby must hold at one time. A process releases, loses its disk, is admitted again, and only then the second one releases (`RELEASE_NOT_CONFIRMED`).
  The watermark has the same gap in theory, if one supervisor misses a whole disk replacement while the other voter's sync stalls. [KB8](bugs/KB8.md) closed it.
- The view that arms a term can be chosen long after the leader asked for it, so the observer confirms the term itself (`SKIPS_CONFIRMATION`).
- A primary that loses its quorum also stops protection. Its leader would have obtained a release in its last second, and so prevented the failover. It now needs quorum evidence of the last 300 ms.
- The arbitrator knows no epochs, so it would have accepted leases from a standby that is far behind, and passed them on. Only serving data nodes accept them.
- The observer counts rounds of pings in which the standby has answered, not time. After its own pause it would otherwise fail over before reading its sockets.
- `standby promote` takes a refused connection for a stopped process. The observer does not, because a firewall refuses too, so a kill takes as long as silence.

## A loss of 5.2 s

One failover of real processes under random faults lost commits that spanned 5.2 s, and its history was not kept. That is the longest span that this schedule gives:

1. All nodes of the primary crash, with 0.2 s of commits unprotected.
2. They restart just within the observer's 3 s. Their mirrors continue the generation.
3. Each measured the lag from when it first saw an epoch, so it found the standby fresh, and accepted a lease of 2 s.
4. The site is cut off in the 100 ms before the leader's request for a release has left it.

A scripted run with a restart after 2.5 s lost 4,376 ms. The simulator had never tried it: its adapter for two sites dropped the shared memory, so each such crash ended in a recovery.
Even with mirrors, 200 seeds of transient faults before a cut did not hit that window. A node that reads announcements late after a pause had the same error.

| Option | Result |
|---|---|
| The announcements carry the age | A new leader does not know it either |
| Only the leader accepts leases | Exact, but each change of the leader would use up the others' leases |
| Replace the lag by an upper bound | It is three epochs higher, so suspensions would be more frequent |
| **The lease also ends 2.9 s after a proven lower bound of the oldest unprotected epoch's start (chosen)** | No change while that bound is under 0.9 s old. A node whose disk is excluded has no bound, and gets its leases from its peers |

The observer confirms a term by the same bound, and only once all live nodes have its view: a node without it renews its own lease for another second.
An idle cluster therefore arms a term only with an `epoch_interval` below about 80 ms.

No lease bounds when a reply arrives. A worker that is stopped between its check and its `write` delivers the reply after the pause, for a commit within the limit.

## A leader that reaches neither site

With the link between the sites down, and only the leader cut off from the observer, the primary committed for 2 s, and a kill then lost all of that (4 of 4 runs). Only the leader's
replies had the request for a release. It now sends it to all processes. Letting each node ask by itself would let one node's broken link to the standby end every term.
A paused observer is no different from a broken link: with the standby unreachable too, the primary is cut off, and the limit is 3 s.

## Withdrawing a promise

A failover that was given up after the freeze left the standby frozen (SITE3). A process now withdraws its promise once the primary's view says that the term was released, unless it
has accepted a view or promised to an operator.

- The observer's own pings name its release too, but it may end before they arrive.
- The mere end of the term is no proof: `auto-failover off --force` ends one whose observer may have had a view accepted by a minority. A later promotion would adopt that view, and lose protected epochs.

## Where the time goes

Of 5.4 to 6.1 s, 3 s are the delay, 2.2 s the wait for the leases, and the rest the promotion and the client. The two waits could overlap, because the standby knows when it last granted
a lease. Only a majority's synced knowledge of that would be safe, and 4 s of slack did not justify it.

## Faults of the manual procedures, found by pausing random processes during the process tests

| Failure | Runs | Cause |
|---|---|---|
| `standby create` fails after the former primary's restart | 5 of 150 on a busy host | It did not wait for a process that was still starting |
| The failback copies partitions | 3 of about 170 | Between its recovery and the fence, the former primary removed the checkpoints of the promotion's epoch |
| A switchover says that no disk has the watermark | 3 of 30, only with pauses | It compared a late reply's watermark with the disks of earlier replies |
