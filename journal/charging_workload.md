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
