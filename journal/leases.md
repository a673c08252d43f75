# Leases for interactive SQL transactions

## Problem

A SQL transaction reads and commits in different requests, while a program does both in one and so always wins. Beside programs on its row,
or inserts into its range, it failed for as long as they went on ([GW29](bugs/GW29.md)). `FOR UPDATE` held only within one gateway.

## Options

| Option | Verdict |
|---|---|
| A table of locks that gateways share | Not built: programs of the library would not use it |
| Prepares that stay open between requests | Not built: a stalled client would keep epochs from closing, and each lock would be a log record |
| A lease on whole tables, checked at each home | Not built: one hot account would stop all others |
| A request that leases the previous attempt's read set | Not built: the head of a queue has moved by then, and the row can change between that request and the read |
| Leases that a read takes at its primaries, in memory | Built |

The library's optimistic transactions take none, because they promise to hold no lock. A program is their remedy for a hot row.

## What failed

- With shared leases alone, all contenders read a row, the oldest committed and the others failed. That was fair, but slower than no leases.
  A reader that will write the table now waits for older owners. Making every leased read exclusive would serialize them on a tariff.
- An older reader then passed the younger holder at once. That one failed, returned as the older one and passed the next: one retry for every
  two commits. It now waits for up to 10 ms, and waiters wake in the order of their transactions' ages.
- Leases were disabled after an attempt of over 2 s, so that a hopeless transaction does not stall writers forever. The time included the wait
  for other leases, and 200 connections collapsed to 19 commits a second. It now counts from the first grant.
- sysbench's `oltp_read_write` with 4 threads on 3,000 rows fell from 60 to 5 transactions a second. I guessed at three causes, each a real stall but not this one:
  leases that a failed request had taken outside its read set, a waiter that kept its turn among the gateway's wide requests, and one that kept its
  slot among a worker's large requests. A trace then showed that the oldest owner waited those 10 ms in every statement. Now only its first one waits.
- With 128 sysbench clients, the queue of older owners outlasted the timeout of 3 s, and commits failed with 57014. A request now passes shared leases
  after 1 s. Failing it with 40001 instead would break the promise that increments never conflict.
- Leasing from the first conflict gave a third of the optimistic rate with 16 connections. A statement now retries freely for 50 ms.

## Measurements

pgbench through two gateways to four nodes, on a shared host with a load of 40 to 55, so rates vary by a factor of two or more between runs.
Each cell is one run of 2 or 8 s: commits a second, and the longest latency including retries.

| One row | Before | With leases |
|---|---|---|
| 4 statements of several requests, beside 8 increments | 15, 1,979 ms (the whole run); increments 13,700, 12 ms | 505, 96 ms; increments 4,396, 21 ms |
| 16 such statements | 644, 1,934 ms | 330, 225 ms |
| 200 such statements | 452, 9,027 ms | 136, 2,204 ms |
| 200 blocks that read and write it | 154, 7,289 ms, 106,883 retries | 217, 1,564 ms, 607 retries |
| 16 blocks with `FOR UPDATE` | 406, 222 ms, 648 retries | 264, 100 ms, no retry |

Fairness costs throughput: owners take turns for all of their round trips, while optimistic attempts overlap. A function or a
statement that takes one request avoids both. Not tried: each release makes all waiters of that owner evaluate again, which
probably explains the lower rate with 200 connections.
