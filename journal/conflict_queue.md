# Retries make progress

## Problem

Wait-die lets the oldest write finish, but puts no limit on the others. Under an overload of conflicting writes ([OVL7](bugs/OVL7.md)),
all of them prepared in every partition and aborted, 35,000 times a second. The workers' queues then made each hop of the one winner take
40 ms, and the oldest writes reached their deadline first.

## Options

| Option | Result |
|---|---|
| The four reserved keys of DOC6 for narrower writes | Not built. Unrelated writes would share those keys, each retry would take another round trip, and every first attempt would still prepare and abort |
| A window of concurrent retries for each worker, adapted by their success | Not built. It cannot tell the writes of one hot set from unrelated ones, which would wait behind them |
| Locks in partition order after some losses | Not built. It takes one round trip for each partition, and a waiter with prepares keeps its epoch open |
| Waiting at the key that was lost, without other locks | Not built. Each release makes up to 64 waiters evaluate again, and most then lose at another key |
| **A queue by key at the home's worker** | Chosen. The home knows the keys, so waiting costs no message, and only conflicting writes wait |

A write enters the queue when it retries, or when it conflicts with an older member. Without retries the queue is empty, and a first attempt
pays one comparison. Writes that lock one remote key, as those of `charging`, never enter it: that key's queue already orders them.

These details matter:

- The winner stays in the queue until its decision is replicated. The next prepares would otherwise overtake the decision and lose to its locks.
- A member's backoff does not grow with its age, because the others wait for it.
- A member may wait for a stalled partition or a lease that its successors do not need. So it delays them for at most 250 ms.
- The commit of a transaction with leases passes the queue, because its members may be waiting for those leases.
- A waiter is refused only at half of its timeout, or when the queue is full. Two rules that detected an overload earlier also refused finite loads ([CHK82](bugs/CHK82.md)).

## Measurements

Four nodes on four shared cores, one run each, without a profile. Upserts of K of N rows by `offer_load`; the range is that of single seconds.

| K of N; offered each second | Commits before | After | Retries before; after | p99 of another client's single rows, before; after |
|---|---|---|---|---|
| 30 of 300; 8,000 | 5 to 39 | 1,705 to 2,901 | 516,830; 31,127 | 666; 4 ms |
| 10 of 2,000; 40,000 | 301 to 1,612 | 12,404 to 17,543 | 789,832; 83,676 | 1,432; 7 ms |
| 3 of 20; 30,000 | 1,009 to 2,192 | 12,039 to 15,909 | 2,650,437; 102,794 | 273; 1 ms |
| 100 of 1,000; 5,000 | 1 to 322 | 78 to 874 | 31,351; 7,326 | 428; 46 ms |
| 2 of 10; 60,000 (never queued) | 14,075 to 18,595 | 18,805 to 24,143 | 123,488; 172,467 | 3; 1 ms |

Before, the backlog lasted at least 4 s beyond the first four overloads. With the early refusals that were later removed, it ended within 1 s.

Each worker runs one contender, so the gain shrinks with their number. Twelve nodes on those cores committed 124 to 289 of 3,000 writes a second of 30 of 300 rows, against 4 to 16 before.
In the simulator, five hops for each write allow 200 a second with 1 ms for a hop, and 40 with 5 ms. Four nodes committed about 195 and 43, and 24 nodes 143 and 27.

## Reads

Two kinds of repeated work made overloads of reads collapse, also with admission windows in bytes. Both were measured as above, beside a client of single rows.

| Reads; offered each second | Change | Completed before | After |
|---|---|---|---|
| 1,200 rows of 2 KB; 1,500 | [The class is predicted](bugs/OVL5.md) | 106 to 176 | 187 to 264 |
| 25 rows of 100 KB; 3,000 | The same | 41 to 108 | 386 to 468 |
| 7,000 rows of 2 KB; 100 | The same | 0 to 2 | 19 to 27 |
| 200 rows of 2 KB on nodes with 1 GiB; 10,000 | Only declined steps are repeated | 0 to 812, 0 to 764 and 0 to 2,067 | 1,282 to 2,755 and 1,820 to 2,687 |

In the last case the homes' own replies fill the queues, so some of a read's 23 steps are declined. Each retry discarded the other votes: 48,000 to 54,000 in a run.
Now the attempt keeps them and its declined permits, backs off, and executes again, which names only the missing rows. After 16 such rounds it starts anew.
Keeping a copy of each step would have saved that execution, but cost every read. A large read still starts anew, because its worker has only one slot.

## The main job

`charging` has no lock conflicts to back off from: it locks only the session, and its hot account is the unlocked decider. On four nodes at 3,000 tx/s, with 3 and with 10 ms
added to each packet, 27,000 handoffs had no retry, lock wait, stalled attempt or lost step. With one node paused for half of the time, in pauses of 10 to 40 ms,
there were 30 retries, one suspension, and no stalled attempt. So backoffs and timeouts do not explain its long tail on slow hosts.
