# Column types and defaults in the engine

## Problem

Release 0.1.0 kept SQL types in a column's annotation, which only the gateway read. The library and `import` could
store 70000 in a `smallint`, `"ab  "` beside `"ab"` in a `char(4)` key, and null in a `DEFAULT now()` column. The public
`TableSchema` was also the stored format, so no field could be added to it.

## Types

A column has a `ValueType`, which fixes the representation, and a `TypeModifier`, which only narrows it. So the rows
of 0.1.0 keep their encoding, and its annotations convert to modifiers as the catalog is read.

| Representation of a decimal | For | Against |
|---|---|---|
| Scaled int64 | Fastest | 18 digits; `sum(bigint)` and `numeric(30,2)` do not fit |
| 112 bits inside `ValueView` | No allocation | A third kind of value in every codec and row slot; 33 digits |
| Canonical text (chosen) | Rows, logs and results treat it as a string; it keeps its scale; no conversion for SQL | Arithmetic converts to `cpp_int` and back |

The first two were not built. `inet` is canonical text for the same reasons. Keys use a sort key instead of the text,
so `1.5` and `1.50` are one key.

Only assigned values are checked, so an old row outside its type stays writable. A key is rounded or trimmed before it
is routed, but only for an insert: a lookup of `0.999` in a `decimal(5,2)` key must not find `1.00`. Keys that 0.1.0
stored with trailing spaces needed [further lookups](bugs/DOC2.md).

## Computed defaults

Evaluating `now()` on the server looked simplest. But a generated key must be known before routing, and a transaction
is evaluated several times (attempts, dry runs, the commit of an optimistic transaction). So the client library turns
each omitted default into a parameter, and the server refuses a program that still omits one.

Sequences are rows of a hidden table, reserved in blocks. A fixed block of 1,000 would give a person at `psql` the IDs
1, 1001 and 2001 from three gateway threads, so a block starts at 1 and doubles while it lasts under 20 ms.

A cluster recovery can undo a reservation. Waiting for durability would add an epoch to every occasional insert.
Instead the client drops its blocks in a new generation, and a call that gets a new ID also gets new values. The
simulator's first run with sequences found another bug: a reservation that committed without results crashed the client.
Both decisions let values repeat, and [were replaced](sequences_and_cluster_time.md).

## Restore

A verified backup could fail to restore, because it spells out the defaults of added columns: a row grew past the size
limit, or the table past the memory limit. A row may already have fewer columns than its table, so a restore now omits
trailing defaults. It must also accept what 0.1.0 stored outside the new rules. A flag on the operation would have let
any program bypass them. Instead a table carries the backup's ID until the restore ends. That one field also closes the
table to applications, pauses expiry, and tells `--resume` whether there is anything to resume.

## Cost on the main path

Instructions under callgrind, `storage_benchmark` `measure_mix/batch_size:4` (the load and a million transactions).
Other commits lie between the rows, so only the pairs compare.

| Change | Before | After |
|---|---|---|
| Types and their checks (9529015) | 7.02 G | 7.38 G |
| Indexes and ranges (f54ea68) | 7.69 G | 7.87 G |
| `Buffer::extend` always inline, `int64` operators before the dispatch on types | 7.87 G | 7.64 G |

About 0.3 G, or 4% of the storage layer's instructions, remains. Part of it is the validation of text during the load.
These changes were not timed end to end by themselves.
