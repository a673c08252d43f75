# The charging workload and its baseline

## Decisions

- **Sessions outlive a run.** About 500,000 must be open from the first second. Opening them before each run would
  take longer than a short run, and would add 500,000 rows each time. So the load inserts them without a grant, and
  the first generator of a ledger series takes them over from one scan.
- **A "no credit" answer opens no session**, so starts and ends of 18% each would drain 110,000 sessions a minute at
  1,000,000 tx/s. Every second such answer turns one later end into a start.
- **Accounts are either empty or inexhaustible.** Every grant is then known in advance, so each answer is checked exactly,
  and an unknown outcome needs only `get_outcome` to enter the ledger.
- **The optimistic form is tuned, not naive.** The obvious commit makes the session the home, because it needs the
  account's grant, and so locks the account across the network. The busiest account has about 1% of the traffic, which
  would have capped the baseline by that lock. The first attempt therefore assumes a full grant and makes the account
  the home; only an empty account takes the general path. The naive form was not measured.

## Baseline

Commit d1cc6fe, where every transaction is optimistic: **219,000 tx/s**. One virtual machine with 32 AMD EPYC cores and
no other work, the reference setup, a build without profile-guided optimization.

```sh
scripts/benchmark.sh --workload charging --probe-duration 4 --start-rate 270000
```

| tx/s | Seconds | p50, ms | Worst p99, ms |
|---|---|---|---|
| 135,000 | 4 | 1.41 | 4.29 |
| **219,000** | 60, three runs | 2.02, 1.79, 1.98 | 4.83, 4.06, 4.48 |
| 228,000 | 4, two runs | 3.06, 3.02 | 7.04, 5.98 |
| 270,000 | 4, two runs | 2.90, 2.83 | 6.02, 6.94 |

The first form with one request for each transaction (6918345), on the same machine, one run of 4 s each:

| tx/s | p50, ms | Worst p99, ms |
|---|---|---|
| 250,000 | 0.90 | 2.43 |
| 400,000 | 2.42 | 6.46 |
| 550,000 | 365 | 4,653, with 1.7 million errors |

## Roofline

At 1,000,000 tx/s, 24 cores have 24 µs for each transaction. A profile of 6 nodes on a shared machine showed about 23 µs of user
time and 5 frames for each transaction. An unbatched packet costs an estimated 6 µs at its two ends. So the target needs user time near
12 µs and at most two packets for each transaction. With 840 directed links, that is one packet on each link every 420 µs, and six such
hops leave almost nothing of 5 ms at p99. These are estimates, not measurements. The log would need 770 MB/s.

## After the speed work: a regression

466a38a, built with a profile, alternated three times with the baseline on one machine. **It misses every throughput and latency target,
and its tail is worse than that of 6918345**, which had been measured on another machine.

| Commit | tx/s | Seconds | p50, ms | Worst p99, ms |
|---|---|---|---|---|
| d1cc6fe, optimistic | 219,000 | 20 | 2.10, 1.77, 1.69 | 569 (the host withheld 19 s of CPU time), 3.54, 3.63 |
| d1cc6fe, optimistic | 260,000 | 4 | 1.75, 1.77, 2.10 | 4.96, 3.44, 4.42 |
| 466a38a, optimistic | 200,000 | 20 | 2.46, 2.61 | 5.66, 6.02 |
| 466a38a | 250,000 | 40 | 1.26, 1.37 | 4.48, 4.77 |
| 466a38a | 300,000 and 240,000 | 60 | 1.26, 1.45 | 5.31, 5.57 |
| 466a38a | 400,000 and 500,000 | 3 | 1.66, 2.46 | 6.98, 12.9 |

The output of the second round of 466a38a was lost: its final `bench verify` failed five times because primaries kept changing, and the
error displaced the figures. Its 60 s run at 270,000 tx/s missed too. The balancer has since been made to wait for long scans.

The cause is not established. Four changes lie in between, and none was measured alone with this workload: six partitions for each worker
(six times the replication batches, close records and checkpoints), workers that sleep between batches instead of polling, pacing on
loopback links, and votes that the backup forwards. `cluster.partitions_per_worker=1` and `network.batch_interval=0us` undo the first two,
and are the next experiment. The mistake was to land all four on local profiles and measure them only together.
