# Limiting resident memory

## Problem

The limit counted rows. Deleting 90% of them and refilling with larger ones, twice, left 1,215 MiB resident under a
limit of 512 MiB, because one surviving row keeps a 2 MiB page. The default limit was 16 GiB on any host.

## Options

| Option | Verdict |
|---|---|
| Count allocated bytes and never move rows | Safe, but after the deletion a table holds under half of its limit (`FreeBlocksCountTowardTheLimitUntilTheyAreCompacted`). Kept as the second line of defence |
| Release the 4 KiB pages inside holes | Splits huge pages, and does nothing for holes below 8 KiB |
| Walk every index and move rows of sparse pages | Work grows with the table instead of with the moved rows |
| A used-bytes counter for each page, to choose victims | One more cache line for each allocation, and all such lines alias in the cache |
| **Walk a page's blocks; the header names the owner, which repoints its index** | Chosen. The header had 18 spare bits |

A compaction visits every page once, and ends early when under 1/32 is free. It may move dense pages for nothing,
which is bounded by one pass and needs a quarter of the memory to be free first. A step's budget is a constant plus four
times the allocator's work since the last step, so it keeps up with any write rate without a long pause.

Abseil's B-tree nodes cannot be moved. They have an allocator of their own, so that they pin no row page. Erasing and
reinserting key ranges would renew the leaves, but the upper nodes would still pin almost every page.

`tests/integration/test_memory.py` refills with 8, 80 and 250 kB rows under 128 MiB. Release 0.1.0 allocates 194 MiB for
each node at its first failing step; this version stays below 141 MiB.

# Row expiry and wrong clocks

A primary's clock alone decided. Taking the minimum of the replicas' clocks would let one slow clock stop expiry,
and a lone primary would have no second opinion. So all processes, the arbitrator included, answer membership
messages with their clock at most once a second, and use the lower median. Processes of one host count once, because
they share a clock.

The first version sent a `Duration`, whose codec clamps to 36 years, so the median was the year 2006 and nothing
expired. The simulator, whose clocks start near zero, passed; the test with real processes found it.
