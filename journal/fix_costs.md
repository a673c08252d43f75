# Cost of the fixes of 0.4.0

Each file in `bugs/` has the cost of its own fix. This file has their sum for the main job.

24 nodes and the load generator ran on one 32-core AMD EPYC machine, with profile-guided builds, at 250,000 `telco` tx/s:

```sh
scripts/benchmark_faults.sh --scenario inject_no_fault:1 kill_node:1 pause_node:1 --subscribers 1000000 --hold 3
```

## 427abda and e11e122

Three alternating runs. The candidate has the first fixes of witness logs, views, files, versions and SQL. No run had an error.
The first run of each, and the second no-fault run of 427abda, had 5 to 31% steal time.

| Milliseconds | 427abda | e11e122 |
|---|---|---|
| Median p99 without a fault | 122.9, 5.0, 1.7 | 2.0, 1.4, 1.6 |
| Stall of a kill | 81, 20, 21 | 36, 19, 18 |
| Stall of a 300 ms pause | 51, 37, 42 | 64, 38, 38 |
| Rejoin after the kill | 721, 468, 368 | 722, 383, 587 |

The differences are within the host's noise.

## 427abda and 1dec5ff

Four alternating runs after one warm-up of each, with at most 0.2% steal time. No run had an error.

| | 427abda | 1dec5ff |
|---|---|---|
| Median p99 without a fault, ms | 1.26, 1.28, 1.26, 1.29 | 1.29, 1.26, 1.33, 1.27 |
| Stall of a kill, ms | 20, 17, 19, 19 | 19, 26, 21, 21 |
| Stall of a 300 ms pause, ms | 36, 37, 38, 40 | 38, 38, 38, 38 |
| Rejoin after the kill, ms | 371, 361, 436, 347 | 359, 436, 447, 455 |
| CPU time of the whole run, s | 330, 326, 327, 324 | 333, 334, 333, 332 |

The fixes cost 2% more CPU time. The highest rate, `charging` and SQL have not been measured.

## HIST9

Three alternating runs for each design, with at most 0.2% steal time and no error. The start is 4e489cc, the parent of the fix. The
higher rates used `scripts/benchmark.sh --subscribers 1000000 --rate 1000000,2000000 --runs 1 --duration 3`.

| Milliseconds | Without the fix | The leader's control thread replies (fab3908) | A worker of the leader replies |
|---|---|---|---|
| Median p99 without a fault | 1.35, 1.30, 1.28 | 2.50, 3.74, 3.42 | 1.22, 1.26, 1.23 |
| Stall of a kill | 28, 20, 24 | 29, 30, 33 | 25, 33, 28 |
| Stall of a 300 ms pause | 38, 38, 38 | 49, 41, 44 | 37, 41, 39 |
| Worst p99 at 1,000,000 tx/s | 1.68, 1.60, 1.54 | | 2.46, 2.46, 1.99 |
| Worst p99 at 2,000,000 tx/s | 2.51, 2.67, 2.24 | | 3.92, 3.04, 3.26 |

The control thread was chosen first, to keep the probes off a busy worker. That guess was wrong, probably because it sleeps and
must find a core among the polling workers. The last column includes the other fixes up to e2e868f. The kill hits the
leader. By design, its failure now delays the writes of all other groups by 10 ms.

## 427abda and e436d20

Three alternating runs with at most 0.1% steal time and no error. The scenarios were `inject_no_fault:1 pause_node:1 kill_node:1
pause_rack:1`, so the pause hit the leader. `charging` ran for 4 s with `scripts/benchmark.sh --workload charging --rate 250000`.

| | 427abda | e436d20 |
|---|---|---|
| Median p99 without a fault, ms | 1.18, 1.15, 1.14 | 1.12, 1.17, 1.14 |
| Stall of a 300 ms pause, ms | 37, 37, 38 | 40, 46, 38 |
| Stall of a kill, ms | 19, 19, 17 | 20, 24, 26 |
| Stall of a rack's pause, ms | 62, 64, 60 | 75, 73, 77 |
| Median p99 of that scenario, ms | 0.69, 0.70, 0.69 | 0.99, 1.25, 1.10 |
| Worst p99 of `charging`, ms | 1.58, 1.81, 1.78 | 2.56, 2.13, 2.46 |
| CPU time of the whole run, s | 629, 621, 619 | 642, 644, 640 |

The fixes cost 3.5% more CPU time. SQL has not been measured.

## HIST10

Three alternating runs of 09c2d71 and of the first commit with the liveness rounds, with 0 to 5% steal time. Each of the 24 nodes was paused and killed in
turn, without an error.

| Milliseconds | Without the fix | With it |
|---|---|---|
| Median p99 of `telco` | 1.0 to 1.9; about 1.1 on a quiet host | 1.8 to 3.4; about 2.3 on a quiet host |
| Stall of a kill | 17 to 32 | 18 to 38 |
| Median latency of `charging` | 1.23, 1.23, 1.30 | 1.85, 1.73, 2.02 |
| Worst p99 of `charging` | 3.12, 2.93, 3.38 | 4.64, 5.63, 8.10 |

Tried in vain: two overlapping rounds for each worker, and the collector's probe of a second replica after 0.2 ms instead of 1 ms. Three alternating
runs on a quiet host, with `scripts/benchmark.sh --subscribers 1000000 --rate 250000 --runs 1 --duration 4` and no error:

| Worst p99, ms | One round | Two rounds |
|---|---|---|
| `telco` | 3.38, 3.28, 2.90 | 3.14, 3.38, 3.06 |
| `charging` | 5.47, 5.06, 5.31 | 5.28, 4.67, 5.12 |

## 427abda and e046031

Three alternating runs with 1 million subscribers, at most 0.8% steal time and no error. The rates ran for 3 s each, and the faults hit the leader
at 250,000 tx/s.

| Milliseconds | 427abda | e046031 |
|---|---|---|
| Worst p99 of `telco` at 250,000 tx/s | 1.40, 1.38, 1.34 | 3.58, 3.82, 2.90 |
| At 1,000,000 tx/s | 1.52, 1.53, 1.47 | 4.48, 5.09, 3.98 |
| At 2,000,000 tx/s | 2.72, 2.38, 2.98 | 7.81, 6.59, 5.41 |
| Worst p99 of `charging` at 250,000 tx/s | 1.91, 1.93, 1.60 | 5.31, 4.22, 3.60 |
| Stall of a kill | 19, 17, 17 | 24, 28, 28 |
| Stall of a 300 ms pause | 40, 37, 38 | 47, 40, 44 |
| Stall of a rack's pause | 52, 50, 55 | 93, 84, 62 |

The whole run took 4% more CPU time. Most of the added latency is that of HIST10.

## 427abda and fe2e27d

Three alternating runs by the same method, on a quiet host and without an error.

| Milliseconds | 427abda | fe2e27d |
|---|---|---|
| Worst p99 of `telco` at 250,000 tx/s | 1.42, 1.30, 1.26 | 3.98, 3.66, 3.58 |
| Worst p99 of `charging` at 250,000 tx/s | 1.88, 1.84, 1.98 | 6.02, 3.60, 5.86 |
| Stall of a kill | 25, 24, 18 | 27, 32, 25 |
| Stall of a 300 ms pause | 38, 37, 37 | 44, 41, 43 |

The whole run took 6% more CPU time. `charging` missed 5 ms in two of the three runs.

## 1446a4f and 755f75a

The second commit has orderly exits, synced witness files, the expiry index, the standby's hooks and SQL functions. Three alternating runs on 32 quiet
cores, with 24 nodes, 2 million subscribers and 250,000 tx/s: `scripts/benchmark.sh --rate 250000 --runs 1 --duration 30`, the same with
`--workload charging --duration 35`, and `scripts/benchmark_faults.sh --scenario kill_node:1 pause_node:1`. The runs under faults had no error.

| Milliseconds | 1446a4f | 755f75a |
|---|---|---|
| Worst p99 of `telco` | 3.17, 2.78, 2.62 | 3.25, 2.59, 2.86 |
| Worst p99 of `charging` | 4.45, 4.26, 4.38 | 5.86, 3.57, 3.62 |
| Stall of the leader's kill | 33, 22, 28 | 22, 19, 27 |
| Stall of its 300 ms pause | 45, 39, 41 | 40, 44, 43 |

The CPU time of the whole run is equal within 1%. One run of `charging` missed 5 ms; its cause was not traced.

## 1446a4f and e908df4b

Three alternating runs by the same method. The faults caused no error, and the CPU time is equal within 1%.

| Milliseconds | 1446a4f | e908df4b |
|---|---|---|
| Worst p99 of `telco` | 3.23, 2.93, 3.49 | 3.81, 3.89, 3.28 |
| Worst p99 of `charging` | 5.47, 5.31, 4.38 | 5.38, 5.22, 5.28 |
| Stall of a kill | 25, 29, 22 | 30, 29, 23 |
| Stall of a pause | 42, 48, 39 | 43, 42, 42 |

## 1446a4f and 3ec6951c

The second commit has the merged guard, the client's confirmation, shared connections, the crash mirror and the new admission. Three alternating runs of 30 s, with profile-guided
builds. The host was busy in the first run of each, far more for the old build: its CPUs waited for 808 and 142 s, and for under 4 s in the other runs. `bench verify` passed after each
run at a fixed rate, but their error counts were not recorded. The faults caused no error.

| Milliseconds | 1446a4f | 3ec6951c |
|---|---|---|
| Worst p99 of `telco` at 250,000 tx/s | 15.0, 3.79, 2.82 | 1.89, 1.33, 1.54 |
| The same of `charging` | 155, 3.50, 4.54 | 8.10, 2.48, 2.40 |
| `telco` at 2,400,000 tx/s | 506, 6.18, 6.11 | 8.90, 3.92, 3.42 |
| `charging` at 650,000 tx/s on 4 nodes of 6 workers | 5,112, 5,112, 5,079 | 4,145, 4,751, 5,014 |
| Stall of the leader's kill | 31, 26, 30 | 34, 26, 28 |
| Stall of its 300 ms pause | 46, 46, 46 | 45, 42, 41 |

## With pacing, subscriptions and sliced statements (4658c5f4)

The method of the last section: 32 cores, profile-guided builds, three alternating runs of 30 s. No run had an error or a wrong answer, and `bench verify` passed.

| ms | 1446a4f | 4658c5f4 |
|---|---|---|
| Worst p99, `telco` at 250,000 tx/s | 3.41, 4.74, 3.01 | 1.38, 1.39, 1.35 |
| `charging` at 250,000 | 6.40, 5.47, 5.73 | 2.58, 2.29, 2.30 |
| `telco` at 2,400,000 | 9.09, 6.69, 6.56 | 5.34, 3.82, 3.79 |
| Stall of a kill | 22.8, 29.6, 28.7 | 25.0, 25.3, 26.1 |
| Stall of a pause | 41.1, 47.1, 42.4 | 43.1, 41.7, 42.5 |

The host was busy in the first two runs of 1446a4f and the first of 4658c5f4. Each build had one stall of over 200 ms without a fault or a view change, which was not traced.

## Release 0.5.0 (2f0f4773)

The same method, with runs of 60 s at 250,000 tx/s and of 30 s at 2,400,000. No run had an error.

| ms | Target | 1446a4f | 2f0f4773 |
|---|---|---|---|
| Worst p99, `telco` at 250,000 tx/s | 1.5 | 3.65, 3.10, 3.07 | **1.67,** 1.23, 1.29 |
| `charging` at 250,000 | 2.5 | 5.28, 4.80, 3.98 | 2.32, 2.29, 2.42 |
| `telco` at 2,400,000 | 3.5 | 7.10, 5.86, 5.82 | **1,081,** 3.46, 3.36 |
| Stall of a kill | 20 | 29.1, 20.6, 25.1 | **26.1, 24.5, 26.2** |
| Stall of a pause | 40 | 39.6, 40.7, 42.7 | **43.2,** 38.3, **40.4** |

The run with 1,081 ms had a longest latency of 2.7 s. Its logs were not kept, and a run of 1446a4f on a busier host had no such backlog. Five more alternating runs did not repeat it:
4.61, 4.08, 4.32, 4.16 and 3.52 ms, against 10.43, 4.51, 4.19, 4.67 and 4.22 ms for 4270907a, which lacks the last fixes of the client and the guard. That host was busier.

| Target of the system | State |
|---|---|
| 100 million subscribers | They load and restart on 96 machines ([many_machines.md](many_machines.md)) |
| 1,000,000 `charging` tx/s | **Missed.** 48 machines completed it at saturation, with errors and 2.4 million devices. With 100 million, 96 slower machines failed at 250,000 |
| 500,000 tx/s through PostgreSQL drivers | **Missed:** about 210,000 on one machine ([sql_functions.md](sql_functions.md)) |
| p99 of 5 ms with TLS, checkpoints and a standby | Met at 250,000 tx/s without TLS and a standby. Unmeasured with all of them |
| 384 nodes | Simulated only. A kill stalls 4 to 6 times as long as with 24 |
| 1,000 clients that reconnect within a second | 1,000 connected in 1.3 s without a suspension. Their cost and 10,000 connections are unmeasured |
| Service within 10 s of a site's loss, losing at most 1 or 3 s | Met at 125,000 tx/s on one machine ([automatic_failover.md](automatic_failover.md)) |
| Maintenance fails no request | Unmeasured at this rate. Columns cannot be dropped or renamed online |
| Each usage record is delivered once | Met in the checked histories ([independent_check.md](independent_check.md)) |

## The first fixes of 0.6.0

32 cores, profile-guided builds, 24 nodes, three alternating runs: `scripts/benchmark.sh --workload W --rate 250000 --runs 1 --duration 10`,
`scripts/benchmark_faults.sh --workload charging --scenario kill_node:1 pause_node:1 --subscribers 1000000 --hold 2`, and
`scripts/benchmark_functions.sh --systems tessdb --duration 5 --runs 1 --scale 2`. `bench verify` passed each time, and the faults caused no error. The fixes were not timed one by one.

| | 68478ebf | 6e79fea2 |
|---|---|---|
| Worst p99, `telco`, ms | 1.44, 1.32, 1.32 | 1.50, 1.32, 1.41 |
| `charging` | 2.32, 2.64, 2.26 | 2.34, 2.56, 2.90 |
| Stall of a kill under `charging`, ms | 51, 49, 62 | 38, 49, 54 |
| Stall of a pause | 63, 55, 54 | 68, **161**, 57 |
| Functions on all accounts, 1,000 calls/s | 48.5, 50.1, 55.8 | 51.8, 49.2, 49.6 |
| In blocks | 17.6, 17.0, 18.9 | 17.5, 17.3, 17.5 |
| As one statement | 42.6, 44.6, 46.1 | 47.8, 45.6, 43.2 |

The 161 ms were not traced. In all three pairs, more requests of other groups were late during the faults: 0.38 to 0.86% against 0.17 to 0.35% for the kill, and 0.92 to 2.29% against
0.67 to 1.13% for the pause. The kill hits the leader, after which [LIN5](bugs/LIN5.md) needs all nodes for a commit, but that was not shown to be the cause.
Not timed: overload, bulk loads, large statements, `FOR UPDATE`, advisory locks, and a cluster with an absent rack.
