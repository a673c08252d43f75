# Common SQL without changes to the cluster

Schemas written for PostgreSQL use sequences, enums, triggers and regular expressions. Each is built from what the catalog already stores, so backups and standbys need no change.

| Construct | Decision | Why not more |
|---|---|---|
| Sequence | An empty table with one serial column; the gateway applies `START` and `INCREMENT` | `setval` would have to lower a reservation |
| Enum | Text with a `CHECK`. The gateway's type carries the labels, and an ordering compares their positions | `ADD VALUE` needs a change of every such `CHECK` |
| `CHECK` or `DEFAULT` that the cluster cannot evaluate | Its text is an annotation. An `INSERT` evaluates it before the request, so a call stays one program | A regular expression in a worker has no fixed cost |
| `BEFORE` trigger | Assignments of `NEW` are substituted into the statement, so a write by key stays one operation without conflicts | A general one must read the row first, and may skip it |
| `AFTER` trigger | A call at the end of the statement, like a foreign key | `ON CONFLICT DO UPDATE` does not report which event occurred |
| `SKIP LOCKED`, `NOWAIT` | An unvalidated read finds candidates. Each gets the gateway's lock and a lease that does not wait, and is read again by its key | Validating the range would make all workers of a queue conflict |
| Schema changes in a transaction | `tessdb.autocommit_ddl` commits around them. It is off by default, because `ROLLBACK` then undoes less | Atomic ones need staged tables for every kind of change |

Still refused, and common: `time`, array and interval columns, partial unique and expression indexes, window functions, advisory locks, views, domains and partitioned tables.
