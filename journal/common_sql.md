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

## A service written without regard to tessdb

`tests/gateway/services` has a charging service that a model wrote for PostgreSQL, with its reports. At first 83 of its 89 statements failed, mostly because a table had not been created.
Now it gives PostgreSQL's answers, also when it is loaded from its `pg_dump`. The same author then closed the gaps, so that says little about the next service: of 79 further statements, chosen as likely gaps, 61 differed, and about 12 of those were closed.

| Construct | Decision | Why not more |
|---|---|---|
| `time`, interval and array columns | An integer or bytes, with an annotation. Invalid bytes from the library read as null | An error there would have to stop every program that returns the column |
| Domain | Its constraints become those of each column. A cast and an argument check them | Variables and results have the base type, because types do not carry a domain |
| Generated column | Substituted into each write, like a `BEFORE` trigger | The cluster has no such default |
| Later `CHECK`, foreign key or default | An object of the catalog (`table_additions.h`). It is stored first, and then a snapshot is validated | A change of the table needs a new catalog format |
| Partial unique index | A partial index, and a count at the end of the statement, which serializability makes exact | `ON CONFLICT` cannot use it |
| Expression and GIN indexes | An index without rows, and a warning. `DROP INDEX` and `IF NOT EXISTS` then work | A unique one is refused, because it would change results |
| View | Its tables and conditions merge into the query if it only selects and joins; otherwise it is a subquery | As a subquery alone, a lookup by key would read the whole table |
| Join without a key | One read, and a hash table in the gateway | That read has the limits of a request |
| `pg_advisory_xact_lock` | A lock of the gateway in a block, and nothing in autocommit mode | `pg_try_advisory_lock` promises exclusion among gateways, so it is refused |
| `pg_class`, `pg_type` and three others | Views of `VALUES` with a few columns, enough for SQLAlchemy and Django to connect and find tables | Reflection needs about 14 more queries |

Schemas as aliases of `public` were rejected: `DROP TABLE IF EXISTS staging.account` would drop the real table.

Still refused, and common: other schemas, partitioned tables, range types, `WITH RECURSIVE`, `EXECUTE`, `COMMIT` in a procedure, `currval`, `xmax`, deferred constraints and most of `ALTER TABLE`.
A loaded dump adds its primary keys afterwards, so they are unique keys, and a prefix of one needs an index.
