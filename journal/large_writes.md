# Large writes

## Problem

After [request_budgets.md](request_budgets.md), four clients that repeated a large `UPDATE` still caused errors in
`charging`, and pipelined updates of 12 MB took a node to 973 MiB.

| Cause | Change |
|---|---|
| Each participant received, compiled and bound the whole request | `RequestSplitter` sends each a program of its own operations |
| One large request, reply or record filled a partition's queue, which is below 2 MiB with a share of 512 MiB | Large requests have a limit for each worker. The largest reply and record do not count |
| A queued large write started whatever the backlog of the log was | It waits for the replicas and the disk |
| Each partition kept up to 128 MiB of unacknowledged results | A limit for the worker, which the node's budget reserves |

## Options

Only the last one was built; the others were rejected by reading the code.

- **The dependent executor** also sends each participant only its part. But its limits apply to the whole transaction, and
  those of a planned one to each partition, so it would refuse valid requests. The home would also log every write.
- **Placeholders for the other operations** keep the indexes, but each participant still does work for each operation.
- **An equal part of the results' limit for each partition** would drop a result of 200 KB on a small, idle node.
- **Renumbered parts**, of which the home encodes one at a time, and again for a validation. A parameter that all
  operations use is in each part, so storing all parts would again take the request's size times the partitions.

## Measurements

Four nodes with one worker and 24 partitions in all. The updates ran beside `charging` at 2,000 tx/s
(`tests/gateway/test_large_writes.py`); the other cases are in `tests/client/test_client.py`. Each figure is one run on a machine
with four to six times as many runnable threads as cores. The changes were measured only together.

| Case | Share | Errors, and peak of a node, before | After |
|---|---|---|---|
| `UPDATE` of 14 MB | 31 GiB | 0; 288 MiB | 0; 236 MiB |
| The same | 512 MiB | 1,541; 286 MiB | 0; 208 MiB |
| `UPDATE` of 30,000 rows | 31 GiB | 0; 251 MiB | 0; 184 MiB |
| The same | 512 MiB | 20; 238 MiB | 0; 165 MiB |
| `PrefixUpdates` | 31 GiB | 0; 973 MiB | 0; 327 MiB |
| The same | 512 MiB | 0; 270 MiB | 0; 193 MiB |

With two workers and 60% of the memory limit filled first, the two updates peak at 345 and 367 MiB of 512,
without an error. Before, they took 489 and 573 MiB and caused 2,587 and 1,492 errors.

Beside `charging` at 5,000 tx/s, a `COPY` of 30,000 rows with 30 columns and two unique keys timed out after 10 s, and now
takes 2.1 s. Eight clients that each ran the 14 MB `UPDATE` three times took 8.4 s, and now 1.0 s.

The simulator's requests are small, so a build that splits every planned request ran 300 seeds and the differential tests.

## Mistakes

- Setting each partition's reply limit in every poll cost a small transaction 400 instructions. It is now set when the total
  changes by a mebibyte. `telco` takes 34,699 instructions instead of the original 34,871, and `charging` 107,186 instead of
  107,009 (callgrind on `transaction_benchmark`, one run each, at -O2).
- With the results' limit alone, `UnacknowledgedResults` still took 494 MiB. A session kept the capacity of a reply
  that was dropped at once. Releasing it gave 351 MiB.
- A part is a program with its own home, so each participant would have reported the results of reference tables. Omitting them
  everywhere is wrong too, because the client may choose a coordinator other than the program's home.

## Remaining

The 128 MiB for a large request are an estimate, not a counter. A share of 512 MiB cannot hold full rows, all buffers at
their limits and a largest request on each of two workers at once. The home compiles the whole request in one step.
An `UPDATE` of three unique columns in 32,000 rows exceeds the limit on fetched rows. With the small share its refusal took
9.2 s instead of 3.1 s, and `charging` waited up to 3.5 s in that run, without an error.

## Requests at the limits

Four clients repeat each request beside `charging` at 2,000 tx/s, with a share of 512 MiB (`tests/client/large_request_test.cpp`).
Single runs on a busy machine; the changes were measured together.

| Request | Before | Cause and change | After |
|---|---|---|---|
| 200 MB of writes in all partitions; 5 MB in a reference table | Retried for 60 s; `charging` waited 3 s | Its own prepares filled the log, so its later ones were refused. `PrepareBudget` | A limit error; 0.6 s |
| 4,000 rows with 16 unique keys of 4 KB | 1,317 MiB, 708 errors | No budget counted the changed keys | A limit error; 280 MiB |
| Tables with a check of 131,000 nodes | 635 MiB, 24 errors | Each partition decoded its own copy, and the client one for each partition | 224 MiB, no error, but waits of 2.9 s |
| Small schema changes | A median of 49 ms | The next change overtook the resend. It now waits for the refused request's age | 1.2 ms |
| Long executions in all partitions | Waits of 2.8 s | Each partition had the whole step limit at once; now a share, or two at a time | 1.7 s |

Still open:

- `UPDATE ... WHERE code < 7000` on rows of 2 KB took a node to 533 MiB with 137 errors. Leaving large votes and decisions out of
  the reply backlog gave 512 MiB and none. With `dirty_decay_ms:0` the peak is 355 MiB, so the excess is freed memory that the allocator
  retains. That run had 54 errors from `uncommitted_log_bytes`, which then ignored only one large record.
- An index build that reaches the memory limit makes other clients' inserts fail until it is dropped.
