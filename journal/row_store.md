# Row store and executor

## Problem

A subscriber of about 2,020 bytes may cost 2.3 KB with both indexes. Growth, drops and snapshots must
not pause a worker, and a request has about 1.5 µs in all. Only the chosen options were built; the others
were rejected by reasoning. Figures are from `storage_benchmark` on a shared, noisy 32-core machine.

## Decisions

| Topic | Chosen | Rejected |
|---|---|---|
| Allocator | TLSF: 8 bytes for each block, and a freed block serves any size | Size-class slabs, whose memory changes class only when a whole slab is empty |
| Hash index | Extendible hashing with full hashes in the entries. A split reads no row, and a cursor is one hash value. | A flat table, which rehashes at once; chaining, which takes a cache miss for each row that it moves |
| Prefix reads | One B-tree for each table, with 16 key bytes in the entry | A sorted array for each partition key, which is O(n) for a million rows |
| Versions of absent rows and prefixes | 4,096 stripes for each table | Tombstones, which need their own garbage collection |
| Add column | A row stores its column count, and new slots only follow the old ones | Rewriting rows |

Fuzzy snapshots shaped two rules. A piece carries its column types and the reader cuts rows to its own
catalog, because a checkpoint installs the piece before an added column is replayed and a copy installs it
afterwards. And an update extends a row only to the last written column: extending it to the catalog's
width would give replicas different row sizes after replay.

## Measurements

Prefetching for a batch of 32, first the index and then the rows, by itself:

| Transaction | Without | With |
|---|---|---|
| Read four columns | 681 ns | 293 ns |
| Read the whole row | 1,155 ns | 778 ns |
| Debit | 976 ns | 598 ns |
| Debit and insert a session | 2,019 ns | 2,007 ns |

The last pair is not a fair comparison: the session table grows to 50,000 rows in the first run and to
100,000 in the second. It does show that the B-tree, which has no prefetch and is searched once to execute
and once to apply, is the largest remaining cost.

Resident memory for each subscriber is 2,215 B at 83,333 rows, 2,242 B just after the segments split
(115,000 rows), and 2,220 B at 416,667.

A real node had 261, 476, 877 and 1,610 MB after loading 83,000, 167,000, 333,000 and 667,000 rows. The last
step is 2,200 B for each row, but the first is 2,580 B. The store's huge pages grew by 2,190 to 2,215 B in
every step. The excess is load buffers, much of it freed but kept by glibc: with
`MALLOC_MMAP_THRESHOLD_=262144` the first two figures were 220 and 409 MB, or 2,275 B for each row.

[execution_cost.md](execution_cost.md) describes the B+ tree that replaced it.

## Wrong guess

Expiry first produced a write set directly, which ruled out unique keys on tables with an expiry column.
It now lists expired keys, and ordinary transactions erase them.
