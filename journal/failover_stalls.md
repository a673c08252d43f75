# Stalls of a pause and of a heal

All runs have 24 nodes on one 32-core virtual machine, built with `-O2`.

## The heal of a split

A few transactions took 265 to 353 ms in five of six heals. The guess was that clients reconnect slowly, but returning the primaries
600 ms later, in three of those six, changed nothing. They ended one status interval after a readmission. The explanation that fits:
the serving side had closed its connections unnoticed, so each lost the first votes that the returned node relayed, and often the
status request too. A node now sends a frame on each link when it learns of its suspension (408011d). Five heals then stalled
20 to 39 ms.

## A pause at 60% of the highest rate

A trace of four pauses, at 1.2 million tx/s of `telco` and 180,000 of `charging`:

| Phase | ms |
|---|---|
| The suspicion timeout | 30 |
| The view reaches the surviving worker | 3 to 5 |
| Each witness receives about 1 MB of old log; the worker takes hundreds of page faults | 6 to 16 |
| That worker, now with twice the primaries, is busy with the backlog | 10 to 20 |

| Change | `telco`: stall, ms | `charging`: stall, ms |
|---|---|---|
| None, at 1.5 million and 180,000 tx/s, with 1 to 5% steal | 62 to 81 | 66 to 108 |
| Witnesses start at the commit LSN, with 0 to 2% steal. This is unsafe, and bounds the gain of a backfill | 65 to 72 | 58 to 69 |
| A suspicion timeout of 20 ms | 54 to 76 | 47 to 65 |
| None, at 1 million and 180,000 tx/s, without steal | 50 to 68 | 53 to 82 |
| Short time slices, and clients resend their oldest requests first | 50 to 77 | 53 to 67 |

None reached 50 ms, so none was kept. Earlier runs had shown the old log to cost `telco` 5 to 15 ms, which does not justify a period in
which the witnesses cannot extend a disk.

The trace also showed that a witness requested its stream again when the chosen view followed the provisional one, so the old log
was sent twice (558f3b6). Its own gain was not measured. With all changes of this release, on a quiet host, five pauses each:

| Load | 0.2.0, with `-O3` | Now |
|---|---|---|
| `telco`, 250,000 tx/s | 35 to 41 ms | 36 to 39 ms |
| `telco`, 1.5 million tx/s | 68 to 83 ms | 57 to 70 ms |
| `charging`, 180,000 tx/s | 69 to 115 ms | 44 to 55 ms |

The goal of 50 ms is missed at the two high rates. What remains is the timeout and the survivor's CPU time.
