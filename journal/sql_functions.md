# Functions: an interpreter, and a compiler that may give up

## Problem

Every language but C++ reaches the main job through SQL. A reservation that picks a bundle and the longest prefix took 9 requests there,
and 300 a second on one shared account, where PostgreSQL did 2,000. Real services keep that logic in PL/pgSQL, which was refused.

## Parsing

| Option | Verdict |
|---|---|
| libpg_query's PL/pgSQL parser | Not used. It aborts the process for some texts, and rejects `r.b := 1`, a bare `RETURN NEXT` and `ALIAS FOR`. |
| A statement parser over its scanner | Built, about 650 lines. Every expression stays text, and the SQL parser reads it at its first use. |

Both languages become ten kinds of statements (`routine_body.h`). `IF`, `CASE`, `FOR`, `ASSERT` and `OUT` parameters are rewritten to those, so the interpreter
and the compiler are small. A variable is a parameter of an ordinary plan, and a record is one value. Subqueries, `UNION`, `VALUES` and calls are one node, a `RowFunction`.

## Storage

The catalog has a list of names and `CREATE` statements, which only gateways interpret. A hidden table was the alternative. It needs no new schema change, but a
request could not tell that its function has changed without reading that table in every call. In the gateway, one placeholder table stands for all
definitions, so the existing checks of tables also invalidate plans. Views and enumerations can use the same list.

## One request

| Option | Verdict |
|---|---|
| Refuse what a program cannot do: loops without a bound, handlers, most functions | Not built. Almost every real function has one such statement, usually on a rare path. |
| Interpret PL/pgSQL in the data nodes | Not built. A dependent transaction runs its program several times, and the nodes would need SQL's types, time zones and limits on time. |
| Compile the usual paths, and abort to the interpreter on any other | Built. The compiler needs only to be right when its program commits. |

The compiler executes a body symbolically. A value is an expression of inputs, which the gateway computes before the request, and of results. So any function of the
arguments works, and any function of results that only reaches the client, unless it could fail after the commit. A query is a short list of rows that may be present.
The same code compiles a plain statement, and replaced `planner/single_program.cpp`.

- Bounds start at 4 and double when a call exceeds them. A fixed 32 would make every call evaluate 32 rows.
- An abort has no values, and a message of `RAISE` needs them. A `RAISE` before any write therefore ends the program as a commit without effects. After a write it aborts, and
  the same program runs again as a dry run. The interpreter would have validated the balance of a hot account there.
- `value LIKE prefix || '%'` is not turned into lookups of prefixes, because a stored prefix may contain `_` or `%`. `starts_with` and `left` are.

One run of `scripts/benchmark_functions.sh` for 4 s, with 64 clients on a host with a load of 55, gave these calls per second. It needs repeating on an idle machine.

| Calls | tessdb | PostgreSQL with a synchronous standby |
|---|---|---|
| On all accounts | 18,494 | 14,095 |
| The same, unprepared | 14,176 | 13,523 |
| On one account | 13,495 | 1,092 |

## Schemas as people write them

- **A foreign key** is an annotation of its column, and an internal PL/pgSQL function that runs for each written row at the end of the statement. The compiler inlines it like any call.
  A check in the engine would also cover the library, but needs a new catalog format and a lookup in another partition on its request path.
- **`uuid` and JSON** are annotations on bytes and text, so clients of 0.4.0 read the same records.
- **The default partition key** of SQL became the first column of the primary key. With all columns, `WHERE account_id = $1` on the key `(account_id, id)` read the whole table,
  and an unmodified schema has no `WITH`. The cost is one hot partition if that column has few values. Existing tables and the library's default are unchanged.

## What went wrong

- Notices were first sent from a scope guard. The writer of messages discards one that ends during the unwinding of an exception, so a failed call lost them.
- `IN`, `CASE x` and `abs` repeat an operand in the tree, which would have called a writing function twice. One expression now evaluates each volatile call once.
  `BETWEEN` translates a volatile operand twice, because PostgreSQL calls it for each comparison.
- Version 3 of the backup format differs from 2 in one bit that no checksum covers. The reader now requires the version that the header implies.
- Of 160 seeds of random functions, 8 differed from PostgreSQL, and none because of the compiler: PostgreSQL changes `ROW_COUNT` in an expression with a subquery, and
  whether it fails for the value of an `UPDATE` without rows depends on its plan.
- The compiler assumed that the arguments of `RAISE` need no row, and crashed on `count(*)` there. Token mutations of valid bodies found it.
- Calls, statements, subqueries and expressions each had a limit on their depth, but the limits multiply. With ASan the compiler takes 2.2 KB for a level of an
  expression, and 6 inlined calls of 800 levels overflowed the fiber's 8 MiB. A total depth would have to assume the largest frames of any build. Instead these
  recursions check the free stack (`stack_space.h`): 2 MiB must remain for the recursions over one expression, and 6 MiB for the parser. The compiler bails out there.

## A call within a block

The first statement of a block runs its program as a dry run. The compiler has recorded, for each operation, the template and the arguments that the interpreter would
have used, so the gateway builds the same steps from the results (`program_steps.h`). Later statements, savepoints and the commit therefore have no new case.
Keeping the program as a prefix of each later request would validate less, but needs the dependency analysis for keys that come from results.

## Not done

- **A call after the first statement of a block** is interpreted. Its program would need the earlier writes before it.
- **Handlers** for `check_violation` and data exceptions, and for an error of a nested call, use the interpreter when the error occurs.
- **Sequences:** the gateway takes a value before the request, also if the `INSERT` is not reached. It could return unused values to the allocator.
- `EXECUTE`, `OPEN` and `FETCH`, `COMMIT` in procedures and `\df`. See also [common SQL](common_sql.md).

## Against PostgreSQL

On 32 quiet cores with 64 connections, against PostgreSQL 15 with a synchronous standby. **Each figure is one run of 2 s,** so it shows only a direction. The cases are those of
`benchmarks.functions` and pgbench's own, in thousands a second.

| Case | tessdb | Without table options | PostgreSQL |
|---|---|---|---|
| Functions | 45.1 | 19.2 | 30.3 |
| ... on one account | 28.2 | 3.2 | 2.0 |
| ... in blocks | Failures ([GW170](bugs/GW170.md), since fixed) | 9.7 | 30.4 |
| A reservation as one statement; on one account | 36.9; 27.7 | | 32.2; 2.1 |
| TPC-B | 12.2 | | 10.5 |
| Select-only, prepared; simple | 178; 83 | | 240; 179 |

## Three alternating runs

A quiet 32-core AMD EPYC machine also ran pgbench. The build had LTO, but no profile. No transaction failed.

`scripts/benchmark_functions.sh`, with 64 connections, in calls per second:

| Case | Seconds | tessdb | PostgreSQL | Ratio of medians |
|---|---|---|---|---|
| statement | 30 | 41,333, 38,246, 39,028 | 28,981, 27,218, 26,961 | 1.43 |
| statement on one account | 4 | 24,708, 23,873, 24,552 | 2,052, 1,831, 1,804 | 13.4 |
| all accounts | 4 | 44,870, 42,950, 40,458 | 28,479, 26,909, 26,036 | 1.60 |
| in blocks | 4 | 15,682, 14,904, 14,486 | 28,095, 27,413, 25,900 | 0.54 |
| one account in blocks | 4 | 1,737, 1,546, 1,582 | 1,480, 1,408, 1,238 | 1.12 |

So the target of twice PostgreSQL's rate is missed. A call in a block takes four or five requests since [GW170](bugs/GW170.md).

`scripts/benchmark_sql.sh --subscribers 500000 --rates 250000 --scripts telco_calls charging_calls`, with 8 nodes, one gateway of 8 threads and 512 connections, for 30 s:

| Mix | Completed tx/s | p50, ms | p99, ms |
|---|---|---|---|
| `telco` | 250,378, 251,208, 252,873 | 1.22, 1.98, 2.54 | 22, 226, 313 |
| `charging` | 213,006, 202,590, 203,809 | Overloaded | Overloaded |

Both miss a p99 of 5 ms. During `telco`, the gateway's threads used 7.98 of their 8 cores, which is 32 µs for a call, and pgbench 7 cores. The kernel took 62% of the busy time, and 26% of the machine was idle.
A profile of the gateway on a busy host had 40% in the kernel, with one `recv` and one `send` for a call, and no function of its own above 2% besides the switch of fibers.
So nothing was changed. More threads (`--gateway-threads 12`) and a training run that includes the gateway are the next things to measure.
