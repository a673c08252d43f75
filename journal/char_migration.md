# Migrating the padded char values of 0.1.0

## Problem

Release 0.4.0 handled the padded `char(n)` keys of 0.1.0 on every request, in the engine and in the gateway
([DOC2](bugs/DOC2.md)). Two wrong answers remained, and tables of 0.2.0 and 0.3.0 paid for it too.

## Who migrates

| Option | Verdict |
|---|---|
| The client or gateway that first uses the table | Not built. A user with the role `read` cannot write. Programs of 0.4.0 have no such code, but rely on the engine's three forms. The first use may come weeks later, during an outage |
| Each primary for its own rows, like row expiry | Not built. The decision for `varchar` and the end of the migration need the results of all partitions, which is a new protocol |
| A client inside one node, logged in with the cluster key | Built, as sequential code on the public calls. The primary of partition 0 requests it in each epoch in which the catalog has such a table, which is also the retry loop |

## Why it is safe

- It has no state but the rows and `has_trimmed_chars`. A rewrite is one transaction, and has no effect if its row is gone.
- No write adds a padded value, so a snapshot without one stays true. That snapshot must be durable before the flag is set:
  otherwise a cluster recovery could undo the rewrites and the flag would still commit.
- Rewrites name the schema version. So a node that has lost its role cannot trim a column that its successor has made a `varchar`,
  nor a table that was dropped and is being restored.
- A table with a `char` column in a key or an index is closed. The servers refuse its programs with a reason that the library
  of 0.4.0 retries too. The migration uses the name and the unchecked types of a restore, because moving a row
  inserts it again, and 0.1.0 could store 70000 in a `smallint`.
- A unique key cannot be added to a `char` column meanwhile. It would make the migration see a collision and change the type,
  where the statement should fail.

## Collisions

Columns are trimmed one at a time, so only the one whose trimming collides becomes a `varchar`. The other rows of that column are
trimmed first. Leaving them all padded would suit a program that passes padded keys, but would hide them from SQL that
passes trimmed ones, and needs another pass that keeps all padded keys in memory.

## Cost

A closed table is unavailable for one scan after the upgrade, plus two scans and the rewrites if a column has padded values. If a group
is offline at that first start, it stays unavailable until the group returns, where 0.4.0 could still read rows whose keys were trimmed.
Keeping that needs a decision for each request again.

The first version obeyed the memory limit. A tester (a model) upgraded a full cluster: no row could move, and the closed table could not
be emptied either. A rewrite frees more than it takes, though in another partition, so it is now exempt. A worker can end above its limit
by the rows that it has gained.

The gateway keeps one branch: it trims the values of a table that is not closed, until the flag is set.
