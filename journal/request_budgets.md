# One budget for each request

## Problem

Single statements made other clients' writes end with an unknown outcome, and nodes grow.
`tests/gateway/test_large_requests.py` repeats each query from four clients beside two writers. On 0.2.0, three
of 14 ended a write with 08007, and five more grew a node by 300 to 920 MiB.

| Cause | Change |
|---|---|
| Each partition applied the limits by itself, so 24 of them could send 24 × 18 MiB | A step carries its share of the budget |
| Each partition returned the whole row limit, and all of it again 8 times larger | Pages that continue, sized by the partition's share |
| A prediction cleared the error of the step limit | That error cannot be cleared |
| Executions, lookups and the ranges of a read set were not counted | Totals for an attempt |
| Any number of large requests ran at once, and a batch could hold hundreds | Request classes and `LargeRequestQueue` |
| Each write decoded every locked range | `RangeSet`: sorted intervals for each index |
| The gateway read a whole table for `LIMIT 10` | An unordered range, which validates only the rows that it has visited |
| The fallback scan compared each row with 16,000 values | The gateway's hash table, above 512 values |

## Options

- **Limits alone** bound one request, but not a client that pipelines a hundred. The cost cannot be estimated from a
  request, because 60 bytes can read 12 MB. So a request runs until its budget ends, and starts again.
- **Two classes** would make a read of 1 MB wait behind one of 18 MB, and cost it a whole round trip of its worker's only slot.
- **Counting retries and lock waits** in the budget would turn contention into a limit error. Retries queue again instead.
- **A page identified by its size** could be requested forever, because sizes depend on the home's changing rows.
- **A version for the first rows in hash order** is unsafe: each replica has its own hash seed, so a validation after a
  failover would compare other rows. For the same reason an unordered page repeats the earlier ones.
- **Failing at every limit in a prediction** would refuse a program for a branch that it never takes. After a guessed
  branch, the prediction only stops.

## Measurements

Four nodes with 24 partitions, a million rows of 40 bytes and 20,000 of 2 KB, one statement after `BEGIN`. The figures are
the CPU time of all nodes in ms, as the median of three, and the peak growth of one node. The machine was overloaded, and
repeated runs differed by a factor of two, so they show only orders of magnitude.

| Statement | 0.2.0 | Now |
|---|---|---|
| `LIMIT` 10; 1,000; 100,000 | 600 each, refused | 3; 2; 64 |
| `ORDER BY` the key, `LIMIT 10` | 1,229, refused | 143 |
| Index of 2 KB rows, `LIMIT` 10; 200; 5,000 | 3; 36; refused | 3; 6; 78 |
| Range of 1,000; 10,000; 100,000 rows | 3; 9; 116 | 2; 10; 92 |
| 100; 1,000; 16,000 keys | 4; 12; 171 | 3; 14; 150 |
| 100; 1,000; 4,000 index values | 5; 49; 253 and 96 MiB | 5; 49; 236 and 126 MiB |
| 16,000 index values | 8,184 and 694 MiB, a failover | 37 and 69 MiB, refused |
| Join with 100; 1,000; 10,000 index lookups | 6; 52; 3,018, refused | 5; 46; 36, refused |
| `count(*)` | 632, refused | 336, refused |

A single-row read takes 114 more instructions, or 3% of the transaction service, and a transfer between two partitions
about 2% more (callgrind on `transaction_service_benchmark`, at -O2 without link-time optimization). A step has 12 more bytes, and a vote 13.

## Mistakes

- 1,000 index values first cost 122 ms, because the medium class fetched all pages and then could not afford the second
  execution. A request now leaves its class as soon as less remains than its last execution took.
- An attempt kept its slot when it was retried, so the retry was refused and the client started again as small. A read of
  100,000 rows beside one writer took 1.7 s instead of 0.27 s.
- A pause as long as the run time left one of four workers blocked nearly always. Beside four clients that summed 130,000
  rows, `charging` at 5,000 tx/s had 2,442 errors and waited up to 1.7 s. With pauses that follow the admission backlog it
  had none, and waited up to 0.4 and 0.6 s in two runs. Two closed-loop writers had not shown this.
- The home of a read kept a copy of the request for the validation of each partition. Sharing it lowered the growth for an
  `UPDATE` of 14 MB from 1,012 to 528 MiB.
- The simulator's requests are all small. A build with budgets of 150 and 2,000 steps, and fetches of 3 rows, showed that
  the home's unique key entries reported the end of a small budget as a final error. After that fix, 400 seeds passed with
  138,595 medium and 21,735 large attempts.

## Remaining

An execution is not interrupted, so a large one still delays its worker by up to 350 ms, and its locks delay writers.
[large_writes.md](large_writes.md) continues with writes and memory.
