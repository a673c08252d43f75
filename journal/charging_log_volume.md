# The log, expiry and cache misses under `charging`

## Problem

A profile of the first one-request version (6 nodes, 90,000 tx/s, a shared machine) was flat, except for the log thread:
LZ4 took 3.0 of about 23 µs of user time for each transaction. The nodes wrote 960 bytes of log for each transaction, so
1,000,000 tx/s would need 960 MB/s beside the checkpoints, on a disk that takes about 1 GB/s.

| Record | Mean bytes | Share of the uncompressed log |
|---|---|---|
| Decision | 491 | 42% |
| Resolve | 380 | 36% |
| Prepare | 139 | 13% |
| Outcome | 407 | 6% |

The session's key and 200 random bytes of state are logged twice: in the account's decision, and by the session's partition.

## Options for the log

| Option | Its own effect | Verdict |
|---|---|---|
| LZ4 acceleration 2, 4, 8, 16 instead of 1, on a real segment | 791 MB/s becomes 932, 1,044, 1,230, 1,445; the ratio of 1.63 becomes 1.62, 1.60, 1.50, 1.37 | 4 |
| No compression | 1,560 bytes for each transaction (computed) | The disk cannot take it |
| Never write a decision's remote effects | Not built | A restored replica may become the primary while a participant still lacks them |
| **Omit them from the disk once the decision is forgotten** | The mean decision falls from 491 to 275 bytes, and the log from 960 to 770 bytes for each transaction | Chosen |

Decisions were forgotten every 62 ms, long after their entry was written, so the first version trimmed nothing. They are now
forgotten 16 at a time, and a full entry waits for the next one. The expected gain was 40%; it was 20% on the shared machine,
where deliveries were slow. Slow deliveries also enlarge the close records, which repeat undelivered decisions: in one overloaded
run they were 22% of the log.

## Row expiry

Each step built, encoded and compiled a program with literal keys, and the registry kept it. After 1,024 steps the worker freed all
of them at once, with the clients' inline programs. Steps now share about 30 parameterized programs for each table. This was found by
reading, and its effect on the tail was not measured alone.

## Cache misses

These were judged from profiles on a busy machine, relative to the expression evaluator's time, in two alternating pairs. That is
too noisy for a rate.

| Change | Before | After | Verdict |
|---|---|---|---|
| A handoff names the decider's row, which is prefetched during the set-up | Lookups and prefetches: 3.4, 3.6 | 2.6, 3.2 | Kept; about 0.2 µs |
| Scans prefetch 12 rows and two cache lines ahead, instead of 4 and one | 0.26, 0.22 | 0.20, 0.18 | Kept |
| Memory accounting every 2 ms instead of in each poll | 0.13, 0.31 | 0.10, 0.08 | Dropped: under 0.1 µs, and it delays background work |
| One prefetch window for all primaries of a worker | Not measured alone | | Kept: six primaries each had about two requests in a poll |

Not tried: a hash index beside the B-tree of a reference table. The tariff lookups are 0.3 to 0.5 µs for each transaction.
