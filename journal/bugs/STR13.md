# STR13: nodes with many workers do not sustain 650,000 `charging` tx/s (open, no test)

- **Symptom:** `scripts/benchmark.sh --workload charging --nodes 4 --workers 6 --rate 650000 --duration 30 --runs 1` had a worst p99 of 4 to 5 s, in
  [three of three runs](../fix_costs.md), like release 0.4.0. Phases of 5 to 7 s [completed 800,000 tx/s](../overload_feedback.md).
- **Cause:** the four nodes shared a disk that sustains about 430 MB/s once its cache of 8 GB is full, and that rate needs 510 MB/s. While the disk lagged, each worker
  remapped its growing crash mirror hundreds of times a second, so lower rates collapsed too.
- **Partial fix:** the mirror is mapped once. The disk's bandwidth remains a limit, so **the command still fails on that machine**. [disk_limit.md](../disk_limit.md) has the measurements.
- **Next:** checkpoints of the changed rows only, and a smaller log.
