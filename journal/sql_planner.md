# Expression trees, joins and bulk loads in the gateway

## Problem

The first planner turned a statement into one operation, and computed its constants in advance. That could not
convert a column between time zones, it evaluated a constant in a `CASE` branch that was not taken, and it copied
the whole `IN` list into the operation of every key. Kamailio, FreeRADIUS and `pgbench -i` failed on their first
statement.

## Expressions

| Option | Verdict |
|---|---|
| Teach the cluster time zones | Not built. Each node's tzdata would decide what a transaction writes. |
| Convert the constant side of a comparison | Not built. It is wrong for the skipped and repeated hour, and does nothing for `SET at = at + '1 day'`. |
| Trees that both sides can evaluate | Built. What the cluster cannot compute, the gateway reads, computes and writes by primary key, validated by value. The same path gives joins and writes by any condition. |

A key condition is now dropped from the filter, and long lists are hashed in the gateway, so 32,000 keys are linear.

## FOR UPDATE

A lock in the cluster would be held across client round trips, and would need its own recovery. The locks are in the
gateway instead, and only advise. Commits register with them too: without that, a plain `UPDATE` already in flight
would land after the owner's read.

## Bulk loads

`pgbench -i` runs `TRUNCATE` and a `COPY` of 100,000 rows for each scale unit in one block. Committing batches
directly would show a partial load and break `ROLLBACK`. Batches go to a staged table, and one catalog change swaps it
in. A table that has rows would need a merge of unbounded size in one transaction, so that case is still refused.

## What went wrong

- The first draft published a staged table right after its last batch. A cluster recovery between the two would have
  published a part of the load. It now waits for durability first.
- Skipping the operation for a null key also skipped the error of an invalid constant, which PostgreSQL reports. The
  differential test found it, and that `real` converts to `numeric` with six digits.
- Kamailio refuses to start unless `SET bytea_output = escape` succeeds. Its SQL files do not show that.
- libpg_query's protobuf encoder is quadratic in the depth of the tree and recurses without a limit, so the depth is
  bounded from the tokens before parsing.

## Wide transactions

sysbench's `oltp_read_write` reads 410 rows, three quarters of them among the hottest 1%, and its commit validates all of them
under shared locks in every partition. With 128 clients on four nodes, three runs gave 21, 15 and 16 tx/s, against 10,221 to
11,425 for PostgreSQL at read committed. The first guess was conflicts, but at that rate few transactions commit during
another. With 64 clients, requests timed out after over 600 attempts: they aborted each other in the cluster.

The gateway now admits four such requests at a time. On a saturated machine, the run with 64 clients then ended without a
timeout. The cause in the commit protocol was not found. Twice PostgreSQL's rate is out of reach for this workload anyway:
each commit invalidates about 6% of the running transactions, so only about 16 can commit during the lifetime of one.

The first figures for `telco` had a p99 of 150 to 220 ms at every rate. pgbench schedules transactions while its 512 clients
still log in, so the benchmark now leaves out the first three seconds.
That version, and the admission control, have not been measured on a quiet machine. The figures in `docs/sql.md` of commit 1446a4f are from commit
2f1d917, which precedes both, so there is no valid p99 for `telco`.

## Other figures

- Select-only fell from 1.67 to 0.84 times PostgreSQL's rate. Three things changed, and none was measured alone: `pgbench -i` makes
  the key a unique key of a table with a hidden primary key, a worker has six partitions instead of one, and the planner is new.
- A query of 100 keys reaches most of the 48 partitions, and each of them routes all 100 operations. That gives 0.66 million rows/s.
  Sending a partition only its own operations was not tried.
- The library's optimistic transaction validates versions, and the gateway's validates values, which keeps blind updates from
  conflicting. They are still two implementations.
