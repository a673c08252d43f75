# Bounding the work of one transaction

## Problem

A transaction within the limits could block a worker for longer than the 400 ms after which clients drop
its link. Reading the code showed work that no limit counted:

| Work | Worst case, by calculation | Bound |
|---|---|---|
| Erasing or resizing a row copies all of it | 131,072 rows of 256 KiB | One evaluation step for each 16 bytes |
| Decoding a program | 20 million nodes of 56 bytes | 128 MiB, checked while decoding |
| Resolving a column name | 256 comparisons for each node | A map |
| Comparing each read with a pending write set | 32,768 × 24 MiB | After 4 MiB the read waits for the lock |
| Copying the request for each participant | 20 MiB × all partitions | Rounds of `running_transaction_bytes` |
| Finding the reply of each resent ID | Quadratic; seen in a profile after a failover | An index, built at the first resend |

Suspending an execution and resuming it later would need locks on the home's rows, so it was not built.

## Measurements

One run of `build/release/limits_benchmark` on a busy machine; compilation, execution and applying together:

| Transaction | ms |
|---|---|
| Erase 131,072 rows of 900 B | 332 |
| Erase 2,000 rows of 64 KB | 153 |
| Erase 10,000 rows of 64 KB | 0.5, refused |
| Update and return 32,000 rows of 256 columns | 135 |
| Conditions with 2.3 million nodes | 278 |
| Conditions with 5.7 million nodes | 98, refused |

A transaction at several limits at once, or a batch of large ones, can still exceed 400 ms. The failure
detector tolerates a computing worker for `busy_worker_timeout`.
