# Fault figures

## Runs behind docs/performance_faults.md of commit 1446a4f

One 32-core virtual machine, release builds without a profile. The code changed while the runs took place, and
there was time for only one pass, so the rows come from several commits.

| Commit | Runs |
|---|---|
| 27e285b | Groups of 2: the rack, all `kill_peers_*`, `pause_last_replica`, `isolate_last_replica`. The ledger checks passed; `bench verify` was aborted twice because the balancer moved partitions during its scans |
| f6d1750 | `combine_long_absences` |
| dbd0761 | Groups of 3, except the offline groups; the recovery at 7 GB |
| a3fc2a7 | Groups of 2: kill, pause, split and `kill_group_at_once` (verify aborted likewise). Offline groups of 2 and 3 |
| ad26872 | Packet loss |

`kill_peers_after_split` then killed the peers just before the heal. It now does so just after it.

## Targets that were missed

| Target | Result | Cause |
|---|---|---|
| Service 500 ms after a pause of 10 minutes | 6.9 s (11.1 s before the fetch had a window) | One worker applies 0.9 GB of log. At first the other groups failed too, after `max_durable_lag`; the group now goes offline meanwhile |
| A pause stalls at most 40 ms | 45 ms | 30 ms of it is the suspicion timeout. Release 0.1.0's mechanism gave 36 to 42 ms on this host |
| A request for an offline group fails within 50 ms | 121 ms for requests in flight at a kill, 607 ms at a pause | They wait for the seal |
| p99 of 2 ms with a node down | 1.5 ms on a quiet host, 3.2 ms with 6% steal | Without a fault it was 1.5 to 2.3 ms |

## Findings

- **A rack's loss stalled 163 ms although the view took 33 ms.** A quarter of the clients had both view subscriptions
  in that rack, and tried two more nodes every 30 ms. With ten at once, the worst of ten trials is 70 ms.
- **The stall at the heal of a split** was 13 to 69 ms at dbe7d65 and 87 to 273 ms at a3fc2a7. The first suspect, ef3b577,
  was reverted in between, so it was not the only cause. It affects few requests, about 250 ms after the readmission.
- **A peer that dies at the instant of a heal** can still take its group offline for a moment, if the new connections need over
  400 ms. That happened at a load average of 50 to 90 on 32 cores, and not on the quiet machine. Resetting a control link as soon as
  a silent peer is heard did not help (2 of 8 runs still failed, and 4 of 8 heals stalled 250 ms), so it was dropped.
- **Throughput without faults** did not change measurably with witnesses and offline groups. At 4 million tx/s, in alternating runs of
  6 s, the servers took 6.05, 6.42 and 6.00 µs for each transaction at f4e73c9, and 6.08, 6.20 and 6.03 µs at 9885d7a.
- **An idle client reported an offline group after its return,** from a stale view. The ledger check found it.
- **The history recorder cannot time discarded commits.** It stops at the first lock of the dead group, and showed 56 ms where
  the generator was acknowledged for 1 s. The intervals now carry the highest commit epoch.
- **Eight pauses at a fixed period did not break release 0.1.0** in the simulator. They must follow each readmission, so that
  the backoff reaches 6.4 s.
- **The first minute after a load** often had 10 to 28% steal on this host, which explains the kill stall in groups of 3.
- **Restore speed** was not the way to a faster recovery: a worker installs 2.6 GB/s with a flat profile. Serving before
  the backups have restored was: 11.2, 9.9 and 7.1 s became 4.6, 4.8 and 4.8 s (three old runs, then three new).

## Simulator sweeps

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| ad26872 | 1000000 | 20,000 | 0 |
| dbe7d65 | 2000000 | 9,000 | 5: two needless seals, a view livelock with a P5 violation, an outcome of an expired session, a unique key backfill |
| 27e285b | 3000000 | 6,000 | 2: that backfill, and a learner that skipped records |
| f6d1750 | 4000000 | 7,000 | 0 |
| a3fc2a7 | 5000000 | 3,000 | 0 |
| 94644ce | 6000000 + 10,000 × n, for n below 32 | 200,000 | 33, see below |

| Failures at 94644ce | Cause | State |
|---|---|---|
| 3 (6025378, 6045615, 6274645) | P6: a seal resolved a handoff as committed without telling its initiator, whose retry then met its deadline or an expired session | Fixed |
| 2 (6101345, 6223229) | A check failed when a group without partitions retired its last good disk or last live node | Fixed |
| 1 (6145524) | Recovery waited for a disk: after a power loss, the old files of a partition that was moving back counted as its copy | Fixed |
| 2 (6105492, 6302004) | A cluster of one group waits for an operator | Not examined |
| 25 (such as 6051075) | A new group never got a partition, because the fullest group had only one | Fixed |

The fixes were checked with those seeds. Only the last has a test of its own.

## Release 0.1.0

24 nodes and the load generator share one virtual machine (32 AMD EPYC vCPUs, 125 GiB, one disk), with
default settings, 2 million subscribers and `telco` at 250,000 tx/s.

```sh
scripts/benchmark_faults.sh --scenario NAME --replicas GROUP_SIZE --trials COUNT
```

Each figure is the worst of all trials, and every fifth trial targets the leader. A **stall** is the longest
latency of any request, and a **late** request takes over 5 ms. All ledger checks and `bench verify` passed. No
request failed or had an unknown outcome, except where the client's side may not serve.
[benchmarks.md](../docs/design/benchmarks.md) defines the scenarios.


### Crashes and splits

| Scenario | Trials | Figure | Goal | Groups of 2 | Groups of 3 |
|---|---|---|---|---|---|
| `kill_node` | 30; 20 | Stall | 50 ms | 36 ms | 35 ms |
| | | Stall at the rejoin | 50 ms | 27 ms | 27 ms |
| `kill_all_but_one_per_group` | 10 | Serves after | 500 ms | 117 ms | 176 ms |
| | | All live after their restart | | 4.6 s | 10 s |
| `kill_arbitrator_then_node` | 10 | Stall at the first kill; at the second | None; survives | 9 ms; 28 ms | 8 ms; 75 ms |
| `split_replicas` | 10 | Stall on the arbitrator's side | 1 s | 528 ms | 552 ms |
| | | The other side refuses after | 1.5 s | 1.10 s | 1.09 s |
| `split_between_groups`, `split_without_arbitrator` | 2 each | Both sides refuse after | 1.5 s | 1.04 s | 1.04 s |
| | | All live after the heal | | 147 ms | 220 ms |
| `isolate_node`, 3 s | 3 | Live after the heal | 1 s | 361 ms | |
| `restart_nodes_in_turn` | 1 | Stall | No error | 21 ms | |

### Pauses and slow nodes

| Scenario | Trials | Figure | Goal | Groups of 2 | Groups of 3 |
|---|---|---|---|---|---|
| `pause_node`, 300 ms | 10 | Stall | 100 ms | 37 ms | 40 ms |
| | | Late requests | 2,500 | 898 | 1,081 |
| | | Late share in other groups | 1% | Under 0.1% | 0 |
| | | Live after waking | 500 ms | 52 ms | 56 ms |
| `kill_peers_of_paused_node` | 10 | Stall; no loss and no cluster recovery | | 105 ms | 300 ms |
| `throttle_node` | 2 | Stall in the first 5 s; afterwards | No delay after 5 s | 282 ms; 5 ms | 244 ms; 36 ms |

Pauses of other lengths, with groups of 2 and one trial each (`--pause-ms`). The cluster resumed by itself and
without a recovery every time. A paused group leaves no quorum, so all nodes refuse requests after 1 s.

| Stall, ms | 10 ms | 100 ms | 1 s | 6 s | 30 s |
|---|---|---|---|---|---|
| `pause_node` | 12 | 36 | 35 | 37 | 38 |
| `pause_worker_thread` | 11 | 38 | 36 | 35 | 36 |
| `pause_group` | 12 | 105 | 1,060 | Errors | Errors |
| `pause_all_processes` | 14 | 112 | 1,261 | Errors | Errors |

### Higher load and overload

These runs have groups of 2.

| Arguments | Goal | Result |
|---|---|---|
| `kill_node:3 --rate 750000 --hold 5` | p99 ≤ 5 ms with a node down | At most 0.2% late; stall 28 ms |
| `pause_node kill_node --rate 1250000 --hold 1` | Stall ≤ 150 ms | 54 ms for the pause, 45 ms for the kill and 61 ms at the rejoin |
| `inject_no_fault:1 --rate 2000000 --hold 1800` | At most one false suspension | None in 3.6 billion transactions; p99 2.3 ms |
| `inject_no_fault:1 --nodes 24 --subscribers 24000 --rate 5000 --hold 30`, under `taskset` with 2 CPUs | Stays available | No error or view change; stall 34 ms |
| `overload_cluster:5 --hold 3 --excess-rate 1500000 2500000 3250000 4000000 7000000` | 80% of the peak rate; bounded memory; normal latency after 1 s | The peak is 4.24 million tx/s. Of 7.25 million, 3.93 million complete, and the generator cannot send the rest. Memory +3%; stall 4 ms after 1 s |

In the last 15 minutes of the run at 2 million tx/s, all nodes together grew by 28 MB while they retained the outcomes of
990 million more writes. That is 0.03 bytes for each; the goal is 1 byte.

### Limits

- A rejoin raises the memory of the node's peer by under 5% at 250,000 tx/s. That becomes 11% for 16 simultaneous
  restarts, 16% at 750,000 tx/s and 19% at 1.25 million tx/s, of about 420 MB.
- The host withheld under 1% of the CPU time in these trials. In periods with 10 to 25%, a kill stalled requests for up to
  127 ms, a pause for 156 ms and a split for 1.8 s, still without an error.

### Cluster size

`scripts/benchmark_cluster_size.sh`, with 150 tx/s for each node. Figures are means for each node.

| Nodes | Control frames received per second | The same, at the leader | Connections | Resident memory | View change after three kills, ms |
|---|---|---|---|---|---|
| 6 | 131 | 245 | 14 | 28 MB | 8, 6, 6 |
| 24 | 131 | 1,054 | 49 | 28 MB | 9, 14, 11 |
| 72 | 130 | 3,193 | 145 | 29 MB | 22, 26, 25 |
| 144 | 129 | 6,438 | 285 | 29 MB | 42, 48, 44 |

With `--nodes 144 --subscribers 144000 --rate 20000`, in one trial each, `kill_node` stalled requests for 36 ms and
`split_replicas` for 445 ms.

## 0.3.0 against 0.2.0

d84e650 (0.2.0) and 9dafb9a ran alternately, three times each, on one virtual machine with 32 AMD EPYC vCPUs: 24 nodes, default
settings, `scripts/build.sh tessdb` without a profile. A cell lists the runs in order. The host was busy during the first pair, and
unequally so, which leaves two pairs to compare. `bench verify` passed after every run.

```sh
/usr/bin/python3 -m benchmarks.faults --scenario pause_rack:1 kill_all_but_one_per_group:1 --hold 15
/usr/bin/python3 -m benchmarks.headline --workload charging --subscribers 1000000 --rate 250000 --duration 60 --runs 1
/usr/bin/python3 -m benchmarks.headline --subscribers 1000000 --rate 1000000 --duration 30 --runs 1
```

| Measurement | Figure | d84e650 | 9dafb9a |
|---|---|---|---|
| A rack pauses; no errors | Steal time, % | 7.5, 0.4, 0.0 | 19.9, 0.1, 0.0 |
| | Stall, ms | 108, 47, 64 | 867, 69, 63 |
| | Median p99 during the outage, ms | 3.64, 1.37, 1.22 | 15.8, 1.51, 1.36 |
| | Stall at the return, ms | 110, 23, 30 | 131, 21, 20 |
| A rack is killed; no errors | Steal time, % | 9.0, 0.3, 0.1 | 23.5, 0.0, 0.1 |
| | Stall, ms | 104, 45, 47 | 438, 66, 63 |
| | Until the first view, ms | 49, 34, 32 | 76, 46, 41 |
| | Median p99 during the outage, ms | 3.67, 1.19, 1.22 | 14.0, 1.42, 1.34 |
| | Stall at the return, ms | 143, 50, 33 | 139, 20, 24 |
| `charging`, 250,000 tx/s | Steal time, % | 28.6, 0.34, 0.07 | 31.0, 0.06, 0.04 |
| | Worst p99, ms | 5,177, 4.70, 4.22 | 918, 2.61, 2.58 |
| | Longest latency, ms | 5,379, 31, 73 | 3,407, 14, 12 |
| | Errors | 7,253,883, 0, 0 | 51,357, 0, 0 |
| | Nodes' CPU time for each transaction, µs | 126, 92.0, 91.9 | 63.5, 95.1, 94.7 |
| | View changes | 41, 3, 3 | 0, 0, 0 |
| `telco`, 1,000,000 tx/s | Steal time, % | 39.1, 1.21, 0.09 | 7.48, 0.14, 0.07 |
| | Worst p99, ms | 2,687, 4.19, 3.28 | 11.5, 2.62, 2.51 |
| | Longest latency, ms | 3,157, 24, 26 | 48, 24, 18 |
| | Errors | 8,690,317, 0, 0 | 0, 0, 0 |
| | Nodes' CPU time for each transaction, µs | 16.9, 20.8, 21.2 | 18.9, 21.7, 21.8 |
| | View changes | 3, 3, 6 | 0, 0, 0 |

The steal time of the last two measurements includes the load and the verification, and their CPU time the ledger scans.
Three runs of `charging` from that period with `--rate 300000 --duration 5 -- --no-ledger` had a worst p99 of 22.0, 4.19 and 2.80 ms.

Without a fault the tail is shorter and the view stays, but a transaction takes 3 to 4% more CPU time. A rack's death stalls
requests about 18 ms longer, as in the first measurement of [the arbitrator's log](arbitrator_log.md#cost), and its return less.
These runs do not separate the effects of single changes.

Earlier figures of 0.2.0, with six partitions for each worker and a `network.batch_interval` of 100 µs: the worst of ten stalls was
119 ms for a rack's death and 140 ms at its return, and 70 and 48 ms for its pause. 60 s of `telco` at 2.2 million tx/s had 13 view
changes by the balancer and a worst p99 of 9.98 ms.

## 0.3.0 against 0.2.0, after the speed work

d84e650 and 6bfe622 ran alternately, three times each, on one virtual machine with 32 AMD EPYC vCPUs: 24 nodes, 2 million
subscribers, default settings, and the profile-guided build of `scripts/build.sh`. A cell lists the runs in order. `bench verify`
passed after every run.

```sh
/usr/bin/python3 -m benchmarks.faults --scenario pause_rack:1 kill_all_but_one_per_group:1 --hold 15
/usr/bin/python3 -m benchmarks.headline --workload charging --rate 500000 --duration 60 --runs 1
/usr/bin/python3 -m benchmarks.headline --rate 2400000 --duration 60 --runs 1
```

| Measurement | Figure | d84e650 | 6bfe622 |
|---|---|---|---|
| A rack pauses; no errors, 0.0% steal time | Stall, ms | 57, 63, 59 | 53, 63, 50 |
| | Median p99 during the outage, ms | 1.13, 1.02, 1.09 | 0.77, 0.74, 0.74 |
| | Requests over 5 ms, % | 0.26, 0.26, 0.29 | 0.29, 0.34, 0.27 |
| | Stall at the return, ms | 34, 38, 34 | 8, 8, 13 |
| A rack is killed; no errors, 0.0% steal time | Stall, ms | 44, 47, 47 | 65, 53, 58 |
| | Until the first view, ms | 34, 39, 37 | 39, 43, 43 |
| | Median p99 during the outage, ms | 1.00, 0.98, 1.06 | 0.68, 0.69, 0.72 |
| | Requests over 5 ms, % | 0.22, 0.23, 0.24 | 0.35, 0.28, 0.29 |
| | Stall at the return, ms | 66, 29, 31 | 9, 9, 12 |
| `charging`, 500,000 tx/s | Steal time, % | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.0 |
| | p50, ms | 3.18, 2.90, 274 | 1.06, 1.41, 1.37 |
| | Worst p99, ms | 215, 53.0, 5,079 | 3.06, 3.79, 3.82 |
| | Longest latency, ms | 5,003, 941, 5,347 | 17, 17, 24 |
| | Errors | 1,578, 0, 10,775,990 | 0, 0, 0 |
| | Nodes' CPU time for each transaction, µs | 47.4, 47.3, 68.6 | 49.0, 49.0, 49.0 |
| | Disk writes, GB | 41.8, 41.0, 41.2 | 30.4, 30.3, 30.1 |
| | Peak disk use, GB | 40.2, 39.7, 38.1 | 29.6, 29.7, 29.4 |
| | Checkpoints | 74, 58, 73 | 48, 48, 48 |
| | View changes | 3, 3, 40 | 0, 0, 0 |
| `telco`, 2,400,000 tx/s; no errors | Steal time, % | 0.1, 0.1, 0.2 | 0.0, 0.0, 0.1 |
| | p50, ms | 1.47, 1.54, 1.63 | 0.92, 1.07, 1.04 |
| | Worst p99, ms | 6.43, 8.45, 10.4 | 2.51, 2.83, 2.82 |
| | Longest latency, ms | 55, 235, 167 | 11, 12, 36 |
| | Nodes' CPU time for each transaction, µs | 9.29, 9.29, 9.29 | 10.22, 10.23, 10.22 |
| | Disk writes, GB | 33.8, 34.2, 33.5 | 29.8, 29.8, 30.0 |
| | Peak disk use, GB | 32.8, 32.9, 32.6 | 28.9, 29.1, 29.3 |
| | Checkpoints | 52, 54, 53 | 48, 48, 48 |
| | View changes | 2, 3, 5 | 0, 0, 0 |

In the last two measurements, the steal time and the disk figures are the machine's during the whole command, `bench load`
included. The CPU time includes the ledger scans.

Both commits meet the targets for a rack's loss, a stall of 150 ms and a p99 of 5 ms. Only 6bfe622 holds the two rates with a worst
p99 of at most 5 ms. It is worse in two respects. A rack's death stalls requests 11 ms longer at the median, so more of them take
over 5 ms. A transaction takes 3% more CPU time in `charging` and 10% more in `telco`; the workers now
[poll](idle_polling.md#polling-again), so that figure is about 24 cores divided by the rate and no longer measures the work.
These runs do not separate the effects of single changes, and include no higher rate.
