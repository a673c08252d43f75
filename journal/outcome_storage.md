# Storing outcomes

## Problem

Two faults of release 0.1.0 had the same owner, the per-session outcome record.

- A session that left every second ID unused made every checkpoint of its partition unreadable. CRoaring
  0.2.66's `addRange` turns a container of over 2,048 runs into a bitset whatever its cardinality, while the
  portable format implies an array for up to 4,096 values. At exactly 4,096 both forms have 8,192 bytes, so the
  reader returned wrong contents instead of failing. The simulator never left an ID unused.
- Each session cost a map node and two bitmaps for 24 hours, and the millionth one blocked all new clients.

## Options for the sets

| Option | Size at 1% and 50% aborts, per transaction | Verdict |
|---|---|---|
| Keep CRoaring, avoid `addRange` | 0.02 B, 0.125 B | Debian 12 has only this version; its other conversions would stay unchecked |
| Plain 2-bit array | 0.25 B, 0.25 B (computed) | 21 GB a day at 1,000,000 writes/s |
| Map of 64-bit words | 0.12 B, 0.25 B (computed) | Six times larger in the common case |
| Run lengths | 0.03 B, 0.5 B (computed) | Out-of-order outcomes need a second, open form |
| **Blocks of 16,384 sequences, each with two array-or-bitmap sets** | 0.02 B, 0.125 B | Chosen: about 200 lines |

The form of a set is a function of its size alone, in memory and on disk, so the two cannot disagree. The test
encodes a set at each of its 16,384 sizes, growing and shrinking.

## Reading the old checkpoints

A misplaced bitset came from at least 2,048 runs, and 2,048 distinct 16-bit words have more than 4,096 set bits.
So "the words ascend" separates an array from such a bitset without ambiguity, also at 4,096. The decoder was
compared with the library's own contents on 20,020 bitmaps from 400 random sessions: no difference, although the
library rejects 64 of its own encodings. Not recoverable: a replica of 0.1.0 that misread a copy at exactly 4,096
and then changed that container. Its checkpoint is reported as damaged if the result is neither form.

A worker now decodes every piece that it encodes. A failure abandons the checkpoint, so the older files stay.

## Options for closed clients

| Option | Verdict |
|---|---|
| Forget a session when its client closes | Breaks P6: "committed" and "never arrived" become indistinguishable for a stored ID |
| A logged close record that shrinks the session | Does nothing for crashed clients, and adds a record type |
| A B-tree from ID to encoded outcomes | About 75 B a session (computed) |
| **Pack every session without retained replies into pages of 1 KiB** | Under 32 B a session (measured, 30,000 sessions). A local change of form, so it needs no record and covers crashes |

The nonce alone is 8 bytes, so little more can be saved. `max_session_count` now counts only sessions with
unacknowledged replies.

## Known defects of the other libraries

Searched in their issue trackers, for the versions of Debian 12.

| Library | Finding | Effect here |
|---|---|---|
| xxHash 0.8.1 | `XXH3_128bits_withSecretandSeed` is wrong for seed 0 (pull request 894) | Not called |
| LZ4 1.9.4 | The corruptions found were fixed by 1.9.2; `LZ4_decompress_fast` reads out of bounds | Only `LZ4_compress_default` and `LZ4_decompress_safe` are called |
| libpg_query 15-4.0.0 | The JSON output omits negative integer constants (issue 243) | The gateway does not take them from the JSON |
| jemalloc 5.3.0 | 5.3.1 fixes a crash in extent coalescing and a deadlock in reentrant decay | Either stops one process and changes no stored byte |
| Abseil 20220623, Boost 1.81 | Nothing found for the containers in use | Containers are encoded element by element, never by their own formats |

The search was by keywords and is not exhaustive. No library's serialization format is stored any more, except LZ4's.
