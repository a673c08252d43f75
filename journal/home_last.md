# Preparing the home last, and choosing the home

## Problem

A participant's rows stay locked from its prepare until the decision arrives: its own replication,
the vote, the home's replication and the commit, or three round trips. That limits one row to
about 1,600 transactions a second at a round trip of 0.2 ms, and to 280 at 1.2 ms. The targets ask
for 50,000 on one row, and for transfers whose two keys are both Zipf 0.99, where the hottest key is
the second key about 600 times a second.

## Options

- **Parallel:** the home prepares like any participant, and then logs a decision without effects.
  It is the setting `prepare_home_in_parallel` in commit 1a0d120, removed in 60fc416.
- **Last, first key:** the home is the partition of the first write. It evaluates its operations
  after all votes and logs them with the decision, so it takes no lock.
- **Last, hottest key:** the same, but the client counts keys in a table of 1,024 counters and makes
  the hottest key's partition the home (`src/client/home_selector.h`).

## Measurements

`build/release/contention_benchmark` runs two-row transactions on 24 simulated nodes for one second,
with a timeout of 100 ms. CPU time is free there, and runs are deterministic. Cells are p50 / p99 in
milliseconds of the commits, and the share that failed. Parallel uses the first key as its home.

| Keys, rate | Round trip | Parallel | Last, first key | Last, hottest key |
|---|---|---|---|---|
| Zipf 0.9 and uniform, 10,000/s | 0.2 ms | 0.93 / 1.09 | 0.94 / 1.04 | 0.94 / 1.04 |
| | 1.2 ms | 5.1 / 21.8 | 5.0 / 5.7 | 5.0 / 5.7 |
| Both Zipf 0.99, 10,000/s | 0.2 ms | 0.95 / 5.8, 0.02% | 0.94 / 2.2 | 0.93 / 1.14 |
| | 1.2 ms | 5.3 / 73, 12% | 5.2 / 88, 4.4% | 5.1 / 13.7, 0.02% |
| One row and uniform, 50,000/s | 0.2 ms | 1.2 / 88, 92% | 1.01 / 1.19 | 1.01 / 1.19 |
| | 1.2 ms | 4.3 / 87, 95% | 5.3 / 6.6 | 5.3 / 6.6 |

With real processes (24 nodes, 500,000 subscribers, three runs of 3 s, timeout 1 s) the 32 cores had
a load average of 57 to 120 from other work, so only the completed rates mean anything:

| `tessdb bench run` | Parallel | Last, first key | Last, hottest key |
|---|---|---|---|
| `--rate 250000 --zipf 0.99 --second-zipf 0.99` | 198k, 196k, 198k | 221k, 220k, 221k | 248k, 249k, 248k |
| errors in those runs | 13,449 to 17,254 | 1,249 to 2,183 | 0 |
| `--workload hot_debit_insert --rate 50000` | 5, 12, 6 | same home as the next column | 49.8k, 49.8k, 50.0k |

## Decision and wrong guesses

The home goes last and is the hottest key's partition. Parallel preparation saves no round trip,
because the decision must be replicated after the votes either way: the uncontended medians are
equal. No user gains from it, so the switch is gone.

I first assumed that going last was enough. The first real run with both keys skewed completed
96,000 of 250,000 transactions a second: a hot key is the second key as often as the first.

That run also showed two faults of the lock queue, with 5.7 million waits and 1.4 million retries
in a few seconds. Each release decoded and evaluated every waiting prepare again, up to 4,096 of
them, and single-partition requests queued behind all of those prepares. Now waiters that take no
lock run first, waiting prepares are requeued without evaluation once the key is taken, only 64
prepares may wait for a key, and a full queue refuses the client instead of retrying. With the first
key as home, those changes together took the run from 96,000 to about 220,000 a second. They were
not measured separately, and the first run had 2 million subscribers and a timeout of 5 s.

Every option needs four round trips, so a multi-partition write takes 5 ms on a 1.2 ms network.
Answering once all prepares are replicated would save one, but it needs the home to lock, and it
was not built. [Later changes](multi_partition_commit.md) reached three round trips without that lock.
