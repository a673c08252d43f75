# Fewer messages for two-partition transactions

## Problem

At 2.2 million tx/s, 63% of the nodes' samples were in the workers' system calls, and `read_balances` and
`transfer_credit` had the highest latency (p50 1.45 ms each, against 1.06 ms). Their messages spread over
552 links, so nearly each is a packet of its own.

| | Sequential hops before, after | Packets between the two primaries before, after |
|---|---|---|
| `read_balances` | 8, 6 | 4, 2 |
| `transfer_credit` | 8, 8 | 3, about 2 |

The cluster figures below are short runs on a shared, noisy machine, and only indicative.

## Reads in one round

| Option | Result |
|---|---|
| Read the remote row, the home, and the remote row again | The previous design, now the fallback |
| Read the home, the remote row, and the home again | Not built: the home has the hot row, which has usually changed |
| The same, with the cold row's partition as the home | Not built: it depends on the client's guess, and covers only two partitions |
| Read the home, then the remote rows, and compare their versions with a position that the home knew before | Chosen |

Every vote under the reply rule carries the participant's last log position. If a remote row is no newer
than a position that the home had received before its own read, the row was unchanged from before that read
until after it. An earlier vote thus replaces the first remote read, for any number of partitions. A newer
row is voted at once and counts as the fallback's first read, so a miss adds no round. Positions of
unconfirmed votes are ignored, because a deposed primary may have sent them.

With a round trip of 1.2 ms, `read_balances` now has a p50 of 4.06 ms, and a transfer 5.44 ms. One of 24
nodes counted 5,508 one-round reads beside 22,757 transfers; the mix has four transfers for each read, so
about 97% of the reads took one round. Without the version comparison, 11 of 34 simulator seeds fail
(`mutant_unvalidated_read`).

## Deferred commits

A busy home now sends the commit with its next packet to that participant. The lock is held longer, so the
participant asks for the decision as soon as another transaction needs the lock.

| Transfer's p50 minus `reserve_credit`'s, ms, alternating runs | Immediate | Deferred |
|---|---|---|
| 2.5 million tx/s | 1.42, 0.92, and one run that fell behind | 0.93, 0.60, 0.78 |
| 1.5 million tx/s (a first pair fell behind) | 0.24, 0.47 | 0.22, 0.39 |

I expected fewer TCP segments in total, but their number did not fall; presumably polling workers spend the
saved time on smaller batches. The p99 was within the noise. With both keys from Zipf 0.99,
`contention_benchmark` shows the cost: a p99 of 1.23 against 1.14 ms at a round trip of 0.2 ms, and none at 1.2 ms.

The first version doubled that benchmark's timeouts under overload (905 against 430 of 10,071). The new
request overtook the vote, and the home took an attempt that had just left a long lock queue for a stalled
one. The request now says whether the contention is new.

Participants also used to ask about every prepare older than 5 ms, which on a slow network is every
prepare. One that blocks nothing now waits for a quarter of `attempt_timeout`.

I concluded that a transfer's hops cannot be cut without locking the home's row ([home_last.md](home_last.md)).
That was wrong: see [multi_partition_commit.md](multi_partition_commit.md).
