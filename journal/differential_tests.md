# Differential tests with repeated shapes

Release 0.2.0 committed wrong amounts: a transaction did not find its own write through an index if its program had been
compiled by another partition of the same worker. Every random test missed it, because each generated statement ran once,
so its program was always compiled where it ran.

## Design

- A shape is generated once and executed about twelve times with other keys.
- Independent random parameters rarely reach one row twice. So each parameter is a column of one of four sample rows, two
  stored and two new. A key, a unique key and an index prefix then often denote the same row.
- The model interprets the public `Program` struct on maps. It shares no logic with the engine, whose own executor as the
  reference would have repeated its errors.
- The SQL test reads the contents inside a transaction, because an autocommit scan waits for an epoch.

## What they found

Both fail on 0.2.0 within a few hundred transactions. After that fix they found:

| Fault | Cause | Fix |
|---|---|---|
| An optimistic transaction failed with `kInvalidArgument` on a unique key taken from an earlier result | The client's probe copied the key expression without the operations that it refers to | The engine resolves unique keys through the transaction's writes, and the probe is gone |
| A program reported a later operation's error, in 2 of 96 seeds | A failed participant returned no results, so the home ignored its own earlier failure if that used any result | A failed participant returns the results before its failure |
| The gateway crashed on a failed upsert in a savepoint, in 2 of 4 seeds | A plain insertion was marked as an update of unique columns | The mark depends on the operation |

Repairing the probe was rejected: it would also have had to repeat guards, returns and earlier writes of its own statement,
at one round trip for each lookup. Reading it showed one more fault, which no seed had hit: a client with an outdated catalog
omitted a buffered write that frees a unique key, and reported a false duplicate.
