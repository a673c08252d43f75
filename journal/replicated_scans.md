# Scans that outlast their primary

## Problem

On 24 machines, a backup of 40 million subscribers needs 15 minutes, and some node was suspended
every 7 s without any fault. The backup started again within 110 s, and `bench verify` gave up on an
idle cluster. A scan's before-images belonged to the primary's role, so each suspension ended it.

## Options

Only the last one was built. The others were rejected on paper, for the reasons given.

| Option | Why not |
|---|---|
| Keep the scan on the former primary, and let the client ask that node | A crash still costs the whole backup, and a long suspension stalls it |
| Repeat the lost partitions at a later epoch, and merge the changes from a temporary subscription | It helps only `backup` and `archive`, not an export to a pipe, a library scan or `bench verify`. It needs the admin role and 15 minutes of log, and the tool would hold the changed rows |
| Log the opening and each page's cursor | A replica that is not the primary cannot log, so it could not serve a restarted primary. Readers would write to disks, witnesses and consumers. And the log cannot tell which of two versions of a page the client has kept |
| **Every replica keeps before-images, and the client carries the cursor** | Chosen |

[The design](../docs/design/scans.md) has the result. What took thought:

- **Replicas have different hash orders,** so a cursor means nothing to a peer, and the peer cannot
  repeat a lost page without reading the whole table. But it can test whether another order has
  passed a key, given that order's seed. So a position is one cursor for each order, and a replica
  skips the rows of the others. At worst, each replica examines the table once.
- **A page is a function of the snapshot and a token.** The first plan kept page numbers on the
  servers. It returns wrong rows if the client takes the old primary's delayed page while the new one
  has read a different page of that number. A before-image is therefore freed only when a token
  covers it, not when it is read.
- **No log record is needed.** A replica can start a snapshot whenever it has not left the epoch, and
  it checks that itself.
- **The first page stays with the primary that opened the scan.** Its successor would not hold back
  results for the fence. A token then proves that the epoch is closed, committed and fenced.
- **A replica's images are in its own order,** so those that a peer has made useless are scattered.
  It sweeps all images 16 times for each table, which leaves about 1/16 too many.

## Memory

The default limit on a 16 GiB host is 81 MiB for each partition, and `charging` exceeded it.

| Change | Effect |
|---|---|
| Rows that are inserted after the epoch's close are recognized by their version | 0 bytes instead of about 210, also after their deletion |
| A B-tree of single allocations instead of a `std::map` with three strings | 80 bytes of overhead instead of 168 |

Reading small tables first was not tried: it helps only if the growing table is small.

## Wrong guesses

- A primary that takes over treated each copied scan as having a connected reader. The scan of a
  crashed client then delayed the return of primaries by 60 s, which an existing scenario showed. A
  new primary now waits for a scan only if its reader appears within 500 ms.
- A grace period of 1 s after a reset connection made a drain miss its retry and wait 4 s.

## Cost

Each scan is compiled on every replica, and backups keep before-images too. So a node's scans can
take as much memory as they could before when it had all primaries. Each page sends about 100 bytes
to each peer, and pages after the first need no replication barrier. Without a scan, nothing changes.
