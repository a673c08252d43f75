# The oldest transaction must finish

## Problem

In 5 of 200,000 simulator runs (440047036, 440074304, 440134764, 440146140 and 440187056 on eda4bcc), a write of all keys
did not commit within 10 s, after 11 to 24 attempts. Their workers were saturated by small transactions on the same keys.
Wait-die promises progress to the oldest transaction, but seven rules around it broke that promise.

| Cause | Change |
|---|---|
| A resend got a new age | The client sends the time since its call began |
| A step takes all of its keys at once, but waited for only one. Meanwhile the others were locked again | A waiter reserves all of its keys, and a younger prepare that conflicts is declined |
| A retry went to the end of a key's queue | Queues are in age order |
| A full queue refused whoever arrived | It evicts its youngest waiter |
| The stall timeout stopped doubling at 320 ms, and a resend reset it | A stall is a wait of half of the transaction's age, without a limit |
| A schema change counted as older than everything, so repeated ones starved a slow write | One order for all. A schema change starts 250 ms old; any constant is correct |
| Ages came from the cluster's time. In 440134764 that stepped back by 4.7 hours, so the write stayed the youngest | A separate clock that only advances, to the highest reported value |

The last cause appeared only after the others were fixed, which made four seeds pass. The changes were not measured apart.

## Options

- **The home retains the age of a refused write.** It passed one seed of five. It would also cover clients of 0.2.0, but not
  reads, which have no ID, nor a failover.
- **Overtaking only waiters that are 50 to 100 ms younger**, for fear that strict age order makes wait-die abort more. The fear was
  wrong: see the retries below.
- **A lock wait is never a stall.** Not built. A participant that is only slow would still end the attempt every time, and a
  waiter behind a paused node would keep its other locks.
- **A younger prepare waits for a reservation** instead of retrying. Not built: each dropped reservation would have to wake the
  queues of all of its keys. Waiters for ranges already made younger prepares retry.

## Measurements

`StarvationScenarioTest` has 16 seeds. Before, the write of all keys failed in 4, and in 12 with repeated schema changes. Now none fails.

`contention_benchmark`, in simulated time:

| Case | Before | After |
|---|---|---|
| 64 writes of 50 keys: the longest; retries | 13.2 ms; 169 | 13.2 ms; 164 |
| 64 writes of 400 keys | 66 ms; 507 | 71 ms; 489 |
| Two Zipf(0.99) keys, 1.2 ms round trip: p99 | 7.98 ms | 8.05 ms |
| The same with a fixed home: p99; timeouts in 10,071 | 91 ms; 267 | 79 ms; 229 |
| One hot row at 50,000 tx/s: p99 | 0.92 ms | 0.92 ms |

## Not covered

An attempt also restarts if a unique key or an indexed column changes between its pre-read and its execution. Age gave no priority there
until [DOC10](bugs/DOC10.md).

Before the change, `hot_fleet` had a worst p99 of 2.02, 1.72 and 4.03 ms at 50,000 tx/s on six nodes, and `hot_fleet_moves` 2.81, 2.83 and 6.10.
After it they had 4.55, 2.08 and 2.04, and 4.83, 3.34 and 7.20. No run had an error. The builds did not alternate.
