# Sequences and the cluster's time

## Values that were issued twice

Clients kept blocks of up to 4,096 values. An import advanced the sequence's row, but not the blocks, so the next insert
repeated an imported ID. A cluster recovery undid reservations whose values an open transaction still held.

| Option against the import | Verdict |
|---|---|
| Let blocks expire, and make the import wait that long | Depends on a clock |
| Drop blocks at each schema version, and make the import raise it | Keeps inserts at one round trip. But a user with the role `write` cannot change the schema, each `COPY` would involve all partitions, and `allocate_sequence_values` would still return stale values |
| Validate the block in the insert's transaction | Makes each insert a two-phase commit with one hot row |
| Keep no blocks; concurrent allocations share a reservation | Chosen. Values also increase across clients, as in PostgreSQL |

The price is a second round trip for each insert statement. `pgbench -M prepared -T 2` with `INSERT ... DEFAULT VALUES`,
four nodes and a gateway of two threads, alternating between the gateways, on a machine that was also compiling, so the
figures show only the direction:

| Clients | With blocks, tx/s | Without, tx/s |
|---|---|---|
| 1 | 1,847, 1,748, 1,839 | 1,033, 1,116, 2,440 |
| 32 | 21,392, 25,240, 24,463 | 14,771, 16,707, 39,606 |

| Option against the recovery | Verdict |
|---|---|
| Wait until each reservation is durable | One or two epochs for every insert |
| Abort transactions that span a recovery | The application has already seen the value, and so has any caller of `allocate_sequence_values` |
| Issue values only within a margin above a durable one, and skip the margin in a new generation | Chosen. Only the first reservation waits |

The first draft kept the durable value in each client, so every new process would have waited once. It is now a column
of the sequence's row, which clients raise as they reserve.

## An offline group

The table is not part of a key's hash, so all sequences of columns named `id` shared one partition, and one offline group
stopped the serial inserts of all tables. New tables hash their sequences with a seed. The seed is in the catalog and not
in the key, because a client of 0.2.0 must reach the same row.

A sequence still depends on one group. Two designs without that were rejected, because a client of 0.2.0 updates only the one
row and would repeat their values: a counter in three rows of which any two are written, and spare ranges in other
partitions. Hashing also cannot keep three rows in different groups.

On the losing side of a split, an insert waited for its reservation, which as a write with an open send lasts until its
timeout. Allocations now fail by themselves as soon as no node serves.

## Time

`now()` and `current_time()` read the local clock, but rows expire by the median of the cluster's clocks. The nodes now
send that time in the notifications that clients request every second anyway. Using the last notification directly has two
faults: one that waited for a paused client is old, and the median lags by the delay of the clock reports, so `now()` would
jitter on a healthy host. Each notification instead bounds the offset between its request and its arrival, and the client
clamps its own clock to those bounds.
