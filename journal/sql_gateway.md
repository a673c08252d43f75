# SQL transactions in the gateway

## Problem

TPC-B at scale 10 has 128 clients update 10 branch rows, in transactions of seven round trips. No lock may
be held across a round trip, yet each `UPDATE` must report its row count and its errors at once.

## Options

Only the last one was built.

1. The client library's optimistic transaction. It validates row versions, so evaluating an `UPDATE` of a
   branch would conflict with nearly every concurrent commit.
2. Buffer the `UPDATE` and answer "UPDATE 1". That answer is wrong for an absent row or a false `WHERE`.
3. Evaluate each statement in a dry run, and validate its result by value (`expect_result`). For an `UPDATE`
   without `RETURNING`, the result is the row count.

Later statements revalidate such an update with a read of no columns, which does not wait for pending
writes. The commit makes the most frequently written key its home, so a branch row is never locked across
the network. Neither gain was measured by itself.

## Measurements

`scripts/benchmark_postgres.sh --duration 6` at commit 6f46797, on a 32-core virtual machine. Each entry is
tessdb / PostgreSQL in thousands of transactions per second. The first two rows come from one machine and the
last two from another, and in the first run of the first two rows the virtual CPUs waited about 100 s for the
host. So the difference between 12 and 8 threads may be noise.

| Nodes | Gateway threads | TPC-B-like | Select-only |
|---|---|---|---|
| 2 | 12 | 9.6/5.6, 14.6/7.4, 14.7/9.0 | 115/116, 155/161, 167/162 |
| 4 | 12 | 11.6/6.1, 15.9/7.6, 17.4/6.9 | 115/129, 199/157, 241/169 |
| 4 | 8 (default) | 18.3/6.7, 20.1/6.8, 20.9/8.3 | 265/172, 278/148, 281/167 |
| 8 | 8 | 20.8/7.4, 20.3/7.5, 20.5/7.5 | 308/168, 262/165, 283/169 |

A first attempt on a machine that was saturated by other work gave ratios of 0.65 and 0.15. A transaction
crosses many more threads than in PostgreSQL, so the gateway needs idle cores. In that profile, over 60% of the
CPU time of both the gateway and a node was in the kernel.

Not tried: omitting the dry run of an `INSERT` that cannot fail, which is one of six requests in TPC-B.

## Long transactions

P3 requires every read to be consistent with the earlier ones, so each statement repeated them all, and
n statements cost O(n²).

| Option | Verdict |
|---|---|
| Validate only at the commit | Not built: an application could see half of a commit |
| Validate once for each flush of a pipeline | Not built: it does nothing for a client that waits for each result |
| Compare a row's version with the highest one read from its partition | Not built: rows that are read in insertion order always exceed it |
| Compare it with the partition's own version before the last validation, as TL2 does with its clock | Built (`ReadSnapshot`) |

The first draft took the partitions' versions from the validating request. That is wrong when a read is
serialized at its home before the other partitions are read, so they come from the request before it.

Seconds for one transaction of alternating `SELECT` and `UPDATE` statements on distinct rows, from psycopg to
four nodes. The runs alternated on a saturated machine, so they are indicative.

| Statements | Before | After |
|---|---|---|
| 250 | 0.41, 1.28, 0.85 | 0.21, 0.09, 0.63 |
| 1,000 | 4.3, 7.6, 23.1 | 0.47, 0.24, 1.97 |
| 4,000 | Stopped after more than 70 | 1.80, 0.87, 1.34 |

## What went wrong

- libpg_query 15-4.0.0 prints a negative integer literal in JSON exactly like 0. The gateway first read such a
  literal from the SQL text, and now uses the protobuf output.
- The first kill test required that pgbench has no failed transaction, and saw one. The cause was not the kill:
  TPC-B reads the account's balance, so two transactions on the same account conflict, as they would in
  PostgreSQL at the serializable level. The test was wrong. pgbench now runs with `--max-tries 10`, and the test
  still requires no failure, equal sums and one history row for each acknowledged transaction.
- The differential test found two differences in 40 seeds: `GREATEST(varchar, text)` has the first operand's
  type, and NaN divided by zero is NaN.
- The last statement of a batch committed together with its read. An aggregate that then failed in the gateway
  would have reported an error after the commit. Such a `SELECT` is now a dry run.
- Logins first had the cluster's 5 s handshake timeout. A starting JVM on two busy cores exceeded it, so the
  gateway now allows PostgreSQL's 60 s.
