# One core for the interactive transactions of the library and of SQL

## Problem

Release 0.4.0 had two interactive transactions. Each had its own analysis of which buffered writes a step depends on, and its own
special cases for duplicates. [ENG60](bugs/ENG60.md) was fixed in one and open in the other.

## What they share

`src/client/interactive` has the dependency analysis, without I/O: `BoundOperation` derives conflict keys from an operation and its
parameters, and `DependencyIndex` selects the steps for a dry run. The simulator runs it through the library.

| | Library of 0.4.0 | Gateway of 0.4.0 | Now |
|---|---|---|---|
| Rows | Compared each pair of key prefixes | Five kinds of hashes, from the plan | One hash for each known prefix of the primary key |
| Insert with a unique value | Depended on all unique changes of the table | On those of that value, and the unknown ones | As in the gateway |

## Duplicates

Both bugs were in the engine, which computed a row's index changes from its first and last image and guessed the operation from column masks.
It now keeps the earlier states of a row that a transaction writes again, and reports the last write that changed the value of the key.
A row that gets its stored value back has an erasure and an insertion of its entry.

That one rule replaced the masks, the set of checked keys, the library's second dry run and the gateway's `check_restored_value`, which
took several requests. Being in the servers, it also fixes programs that link the library of 0.4.0: `DuplicateTest` passes when built
against it. The model of the differential test had the old rule, and now has this one.

It costs a copy of the row's state, without its values, for each repeated write of a row with a unique key. A row that is erased and inserted again with the same unique value
now involves the partition of its entry.

## Validation stays separate

The plan was to validate by result in the library too, and to delete read sets from the protocol. That was not built, because it breaks
what the library promises:

- An application goes on after a failed statement, such as `abort_unless(row_exists())`, so the failure is a result. The gateway replaces a failed
  step by reads of its rows, which works because its keys are constants. A program takes keys from earlier results and from its own
  writes, and a failed one returns no results. Only its read set names its rows.
- Each later request would carry all values that were read. A read of 18 MiB, which is allowed, could then never commit.
- `execute` fails if a row that was read has changed, also in a column that it did not return.

Read sets in the gateway would break its promises in turn: `SET n = n + 1` must not conflict ([TPC-B](sql_gateway.md)). So the servers keep
both forms, for the libraries of 0.4.0 and of this release, and the change does not shrink the code: `src` has about 75 more lines.

## Measurements

CPU microseconds for each transaction, on four nodes of a shared host with a load of about 15, without LTO. Three alternating runs of
80,000 `charging --optimistic` transactions at 20,000 a second, and of 8,000 TPC-B transactions from 16 connections. No difference exceeds the noise.

| | Before | After |
|---|---|---|
| `charging`: generator | 37.8, 40.5, 37.7 | 38.2, 37.0, 38.9 |
| `charging`: nodes, which also poll | 262, 263, 261 | 262, 260, 261 |
| TPC-B: gateway | 265, 251, 275 | 260, 276, 270 |
| TPC-B: nodes | 655, 607, 656 | 616, 665, 630 |
