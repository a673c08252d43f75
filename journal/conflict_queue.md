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

Three details matter:

- The winner stays in the queue until its decision is replicated. The next prepares would otherwise overtake the decision and lose to its locks.
- A member's backoff does not grow with its age, because the others wait for it.
- A member may wait for a stalled partition or a lease that its successors do not need. So it delays them for at most 250 ms.

## Measurements

Four nodes on four shared cores, one run each, without a profile. Upserts of K of N rows by `offer_load`; the range is that of single seconds.

| K of N; offered each second | Commits before | After | Retries before; after | p99 of another client's single rows, before; after |
|---|---|---|---|---|
| 30 of 300; 8,000 | 5 to 39 | 1,705 to 2,901 | 516,830; 31,127 | 666; 4 ms |
| 10 of 2,000; 40,000 | 301 to 1,612 | 12,404 to 17,543 | 789,832; 83,676 | 1,432; 7 ms |
| 3 of 20; 30,000 | 1,009 to 2,192 | 12,039 to 15,909 | 2,650,437; 102,794 | 273; 1 ms |
| 100 of 1,000; 5,000 | 1 to 322 | 78 to 874 | 31,351; 7,326 | 428; 46 ms |
| 2 of 10; 60,000 (never queued) | 14,075 to 18,595 | 18,805 to 24,143 | 123,488; 172,467 | 3; 1 ms |

Before, the backlog lasted at least 4 s beyond the first four overloads. Now it ends within 1 s.
