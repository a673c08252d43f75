# The baseline commit

The tag `baseline` is 5f81a7d6d58bf27844ed361cbf8c74d809e05dff, the earliest commit measured to hold
250,000 tx/s within 5 ms in three 60 s runs. The plan was to tag a version without disk durability.
This one already has the redo log and checkpoints, so the comparison does not show their cost.

## After the second round of speed work

The baseline and b3c2a9a ran alternately, baseline first, on a virtual machine with 32 AMD EPYC vCPUs and no other work.
The baseline used 8 generator threads, as in the first comparison, and b3c2a9a its default of 6.

```sh
scripts/benchmark.sh --rate 1500000,2500000 --runs 1 --duration 8
```

| tx/s | Figure | Baseline | b3c2a9a |
|---|---|---|---|
| 1,500,000 | p50, ms | 14.1, 0.94, 1.06 | 0.75, 0.62, 0.79 |
| | Worst p99, ms | 1,024, 4.74, 5.34 | 1.99, 1.81, 2.19 |
| 2,500,000; b3c2a9a ran for 60 s | p50, ms | 2.10, 1.66, 2.18 | 1.31, 1.22, 1.32 |
| | Worst p99, ms | 23.2, 23.8, 19.3 | 4.22, 4.19, 4.54 |
| Whole series | Wait of the virtual CPUs for the host, s | 185, 1.4, 2.0 | 2.5, 0.7, 2.4 |

The host disturbed the baseline's first run. No transaction failed, and `bench verify` passed after every run.

## After the first round

"New" is c49224f with the forwarder change of d01e4b3. The commits ran alternately, baseline first,
on a virtual machine with 32 AMD EPYC cores and no other work:

```sh
scripts/benchmark.sh --rate 250000 --runs 1 -- --threads 2
scripts/benchmark.sh --rate 1500000,2500000 --runs 1 --duration 5 -- --threads 8
```

| tx/s | Figure | Baseline | New |
|---|---|---|---|
| 250,000 | p99, ms | 0.98, 1.13, 1.14 | 2.43, 1.11, 1.24 |
| | p99 of the worst type, ms | 1.09, 1.29, 1.31 | 2.67, 1.26, 1.42 |
| | p99.9, ms | 1.33, 2.00, 2.58 | 5.38, 2.32, 1.85 |
| 1,500,000 | p99 of the worst type, ms | 4.80, 4.93, 9.34 | 53.5, 4.38, 4.32 |
| | Server CPU, µs per transaction | 17.3, 17.3, 17.3 | 16.1, 16.1, 16.1 |
| 2,500,000 | p99 of the worst type, ms | 12.2, 13.3, 102 | 2,097, 10.9, 11.3 |
| | Server CPU, µs per transaction | 10.6, 10.5, 10.5 | 12.8, 9.7, 9.7 |
| All | Wait of the virtual CPUs for the host, s | 1.9, 1.7, 10.1 | 34.3, 4.1, 3.0 |

No transaction failed, and `bench verify` passed after every run. Neither commit holds 2,500,000 tx/s.
The new one uses 7% less server CPU at 1,500,000 tx/s. The latency ranges overlap, so these runs show no
gain in latency. The worst run of each commit is the one in which the host withheld the most CPU time.
