# Planned switches

## Problem

A move, a drain, a retirement and the return of primaries were ordinary failovers. Transactions survive those, but scans do not,
so backups and SQL queries failed.

## Options

| Option | Result |
|---|---|
| The old primary refuses all new client requests and finishes what runs, for at most 20 ms | Tried for the return of a paused node, six trials each. It stalled `telco` at 1 million tx/s for 11 to 17 ms instead of 6 to 20, and `charging` for 9 to 19 instead of 7 to 26. It gains nothing, puts the view's disk sync into the pause, and saves no scan that outlasts its timeout. Not kept |
| The old primary keeps serving its scans | Not built. A drained or retired node would have to wait anyway, and a moved partition to keep its memory |
| **It refuses only new scans, and the view waits for the open ones** | Chosen. Other requests run until the view arrives |

Admitting every scan lets overlapping ones postpone the switch for good. Refusing them behind a backup fails them at their deadline.
So they are refused for at most 1.5 s, and not at all beside a long scan. Overlapping long scans still postpone it.

The first version let each partition retry 3 s after its own timeout. A drain needs all partitions of a node ready at once, which
different phases could prevent, so retries are aligned to the node's clock.

The real-process test that repeats backups, scans, transactions and index builds through two resizes, a drain, a restart and a
replacement fails on 0.2.0 with a lost scan.
