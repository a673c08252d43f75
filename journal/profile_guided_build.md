# Profile-guided optimization

## Problem

At 3.5 million `telco` tx/s, user code was 46% of the nodes' CPU time and 63% of the generator's CPUs, and no
function had 2%. Two earlier rounds had found nothing to remove ([transaction_cpu_cost.md](transaction_cpu_cost.md)).
A flat profile of short, branchy functions that alternate with kernel code is the case for which the compiler's
layout and inlining matter most.

## Measurement

The same sources (0b23a07) with and without a profile, on 32 vCPUs of an AMD EPYC of family 25; 24 nodes, 2 million
subscribers, one run of 4 s each.

| tx/s (generator threads) | Without: p50, worst p99 in ms | With |
|---|---|---|
| 2,500,000 (7) | 1.67, 6.9 | 1.12, 3.4 |
| 3,000,000 (7) | 2.22, 15.4 | 1.50, 4.7 |
| 3,500,000 (8) | Saturated at 3.11 million | 2.18, 11.6 |
| 4,000,000 (8) | Saturated at 3.18 million | Saturated at 3.59 million |

Runs of 60 s on later sources did not confirm this gain ([headline_rate.md](headline_rate.md#trying-to-double-it)).

## Decision

`scripts/build.sh` builds twice and runs `telco` and `charging` in between. The training uses the workloads that the
benchmarks measure, so other workloads gain less. Code that the training does not run, such as recovery and the
gateway, is optimized as before (`-fprofile-partial-training`). It runs on nodes of one worker and [on nodes of two](memory_traffic.md).

| Option | Why not |
|---|---|
| Commit the profile | It is binary, and silently stops applying to each function that changes |
| A separate directory for the instrumented build | GCC finds a profile by the object's path |
| Always, also in `scripts/test.sh` and the demo | The two builds take 17 CPU minutes |
