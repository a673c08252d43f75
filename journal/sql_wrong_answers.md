# Savepoints, portals and time zones in the gateway

## Errors and rolled-back statements are reads

Two sessions each confirmed a row by a 23505 in a savepoint and deleted the other's row, and both committed. The same holds
for a violated check, a division by zero, and the success of an `INSERT` or of a change of a unique key that is rolled back.

| Option | Verdict |
|---|---|
| The commit repeats the statement and expects its error | Needs nested rollback in the executor and in every commit path |
| Read the rows before each statement in a savepoint | Slows down the statements that succeed, and drivers put a savepoint around each |
| Afterwards read the rows and unique entries, and repeat the statement once together with those reads | Chosen |

A duplicate key validates only that the row exists. With all columns, "insert, and on 23505 increment" would conflict on
every busy row. The price is that the keys of rolled-back inserts count toward the transaction's limit: the first version
of the test loaded 15,000 rows with a unique key, rolled them back, and could not load them again.

## Portals

The gateway has no snapshot to keep from Bind to Execute. Running every query at Bind would lose the single round trip of an
autocommit statement, which needs to see the Sync. So a query runs early only if another message comes between, and its
error waits for the Execute. Random sequences of portals and savepoints are compared with PostgreSQL message by message.
An old test had our behaviour and not PostgreSQL's: an Execute that returns exactly its limit suspends the portal.

## TRUNCATE in a block

An insert during `BEGIN; TRUNCATE` vanished at the commit. That is serializable, with the insert first, but PostgreSQL blocks
it and keeps it. A lock across client round trips is ruled out, and validating the table as a range costs a read of all rows.
Each partition instead notes the schema version of a table's last write. Staging is a schema change, so the replacement
compares two numbers.

## Time zones in DEFAULT and CHECK

PostgreSQL evaluates both in the zone of the writing session. The nodes have no zone database, and clients of 0.2.0 reject a
catalog with a new opcode. A conversion is therefore stored as an existing opcode that changes nothing in UTC, and the gateway
computes it in its zone. Refusing such writes outside UTC would have been simpler, but JDBC sends the JVM's zone. So the
gateway evaluates those checks on the rows of a dry run, and tells the cluster to skip them. A program can do the same, but
only for the checks that depend on the zone.
