# A manual instead of 46 flat pages

## Problem

`docs/` had 46 pages and 71,000 words in one directory. Each feature had its own page, which mixed
the user's commands with the protocol, its tests and its measurements. Six performance pages mostly
described 0.1.0 to 0.3.0. The terms were defined in a design page, and one anchor in the guarantees
was broken without anyone noticing.

## Options

| Option | Verdict |
|---|---|
| Two directories, with all that users need in 15,000 words | Not built. The SQL surface, commands and limits alone take 13,000 words, and users must be able to look them up |
| A manual of tasks, a reference and design pages | Built. Each feature's page was split among them |
| Rewrite the guarantees in the manual's style | Not done. A reworded promise can change by accident, so only its links changed |

Cut: the figures of earlier releases, lists that `--help` or a CMake file has, the constants of
heuristics that no user sets, and each page's own list of test commands. The removed performance
pages are in commit 1446a4f, and their figures for 0.5.0 in 4270907a.

`tests/integration/test_documents.py` checks every relative link and anchor, and every path of a
document in the sources.

## The runs behind the plot

Commit 00e15512 with a profile, on 32 quiet AMD EPYC vCPUs. Each of three runs started a new cluster
for each workload, and offered the rates in rising order with
`scripts/benchmark.sh --rate RATES --duration 8 --runs 1`. No request failed.

| Workload | tx/s | p50, ms | Worst p99, ms | Longest, ms |
|---|---|---|---|---|
| `telco` | 250,000 | 0.62, 0.63, 0.57 | 1.30, 1.31, 1.26 | 3, 3, 4 |
| | 1,000,000 | 0.82, 0.68, 0.63 | 2.04, 1.84, 1.70 | 21, 18, 85 |
| | 1,500,000 | 0.94, 0.88, 0.77 | 2.62, 2.19, 2.03 | 7, 6, 5 |
| | 2,000,000 | 1.16, 1.12, 1.35 | 2.83, 2.74, 3.10 | 11, 8, 21 |
| | 2,400,000 | 1.53, 1.48, 1.18 | 5.06, 3.89, 3.01 | 19, 17, 10 |
| | 2,800,000 | 1.62, 1.54, 1.61 | 4.22, 4.03, 4.08 | 10, 24, 28 |
| `charging` | 100,000 | 0.94, 0.76, 0.72 | 1.84, 1.55, 1.50 | 4, 4, 4 |
| | 250,000 | 1.18, 0.94, 1.16 | 2.46, 1.96, 2.42 | 9, 16, 6 |
| | 375,000 | 1.44, 1.22, 1.48 | 3.15, 2.75, 3.68 | 10, 19, 17 |
| | 500,000 | 1.65, 1.50, 1.67 | 4.74, 3.76, 3.95 | 17, 12, 13 |

The same runs gave the figures of a rack, a split and an empty disk, with
`scripts/benchmark_faults.sh --scenario pause_rack:1 kill_all_but_one_per_group:1 split_replicas:1 replace_node:1`.
The return of the killed rack stalled for 48, 40 and 50 ms, and that of the paused one for 21 to
25 ms. Release 0.3.0 had 9 to 12 and 8 to 13 ms after an outage of 15 s, on another machine. The
difference was not examined.
