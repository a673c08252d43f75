# Record deltas instead of LZ4

## Problem

LZ4 took 0.8 of a worker's 14.6 µs for each `charging` transaction, and 0.2 of 3.1 µs for `telco`. Two fifths of a trimmed `charging`
record are random bytes, in which LZ4 searches in vain. The rest are the same fields as in the previous record of that kind, with one or two changed
bytes in each integer. LZ4 pays three bytes for each match of at least four.

## Options

Real segments of both workloads, each entry in the processor's cache, the best of seven runs on a shared machine. Cells are the size relative to the
trimmed records, and MB/s.

| Option | `charging` | `telco` | Verdict |
|---|---|---|---|
| LZ4, acceleration 4 (before) | 0.662; 783 | 0.496; 591 | Kept for records that it suits |
| LZ4, acceleration 16 | 0.748; 1,470 | 0.569; 699 | |
| Headers of 2 or 3 bytes instead of 17, then LZ4 | 0.656; 767 | 0.494; 585 | A wrong guess: LZ4 had removed them already |
| The same without LZ4 | 0.891; 11,754 | 0.916; 17,113 | The disk is the scarcer resource |
| Differences from the last record of the type and size, with SSSE3 shuffles | 0.671; 3,368 | 0.418; 3,536 | It needs a second implementation for other processors |
| **The same with a loop over the changed bytes** | 0.674; 2,407 | 0.418; 1,745 | Chosen |
| Differences, then LZ4 | 0.644; 1,363 | 0.405; 1,327 | 4% fewer bytes for more than twice the time |

Deltas find no repetition within a record or at another offset, so they do not compress text. Every 32nd entry is therefore encoded both ways, and
LZ4 is used while it is an eighth smaller.

## What limits the size

A `charging` transaction writes 490 bytes of log on both replicas together. About 320 of them are the random session state and key, which no encoding
removes. The 750 bytes measured at the disk also included [checkpoints](checkpoint_schedule.md).
