# Point-in-time recovery

## Problem

`UPDATE account SET balance = 0` cost everything since the last backup.

## Options

| Option | For | Against |
|---|---|---|
| Archive base images and logs, and restore each partition from them | Keeps outcomes and row versions | Only into the same partition count, and never into a live cluster. The archive needs one cut for all partitions anyway |
| Restore a backup, and replay the changes as transactions | Needs no memory | Repeats every write of a day, and unique keys collide within an epoch, because its changes have no order across partitions |
| **Merge the changes into a temporary backup, and restore that (chosen)** | Each row is written once. Verification, `--resume` and any topology come with it, and damage is found before the cluster changes | The rows that changed since the backup are in memory, and the backup is written once more |

None of the other two was built.

- The archive stores write sets as the log has them, without the unique keys' entries and the copies of reference tables. Tables are identified by ID, so a truncation, a staged table or a
  new column needs no rule of its own: the catalog at the target says which IDs count. `charging` takes 229 B for each transaction.
- A row that is inserted and deleted after the backup takes no memory. That relies on the log never having an insert over an existing row.
- A backup omits staged tables, so each backup names the last epoch without any, and a restore reads the changes from there.
- Without an index of the files, a truncated last file could not be told from a crash. The index has two copies, because its loss would cost the whole history.
- A batch had to end at every catalog change, also one that no consumer sees. Otherwise a restore to that epoch lacked the new index or function.
- An archive whose subscription has failed exits. It could start again by itself, but that would also end the alert, and hide the gap.
- A backup file with the content of another valid backup passed its checksums, and the restore had wrong rows. Its epoch is now compared with the index.
- The command outlasted an outage, but not one at its start, so a service ended whenever it started before the cluster. Only `--once` still fails then.

## Not built

- The merge is one thread, and does not spill to disk.
- The archive has no metrics of its own. Its lag is that of its subscription, and a backup that keeps failing appears only in its log.
