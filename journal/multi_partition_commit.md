# A cheaper multi-partition commit

## Problem

The first dependent programs held 250,000 `charging` transactions a second, and collapsed by 550,000
([charging_workload.md](charging_workload.md)). Most of them touch two partitions, and took eight sequential hops.

## Roofline

At 1,000,000 tx/s, 32 cores leave about 28 µs for a transaction once the load generator has its share. A profile of four
nodes at 150,000 tx/s on a busy machine, so only indicative:

| Part | µs for each transaction, all nodes together |
|---|---|
| Executing the program | 3.5 |
| Applying records, on primaries and backups | 3.5 |
| Coordination | 5 |
| Other user time | 4 |
| Log compression | 2.6 |
| Kernel | 11 |

The profile is flat. With 24 nodes the kernel's part is different in kind: a worker sends a packet to nearly every peer in
each loop iteration, which I estimated at 350 µs whatever the batch size. Latency is then the number of hops times the length
of an iteration, and the iteration grows with the load. That estimate put the limit near 600,000 tx/s, and made hops the
thing to cut.

## The collapse

| Cause | Change |
|---|---|
| Handoffs counted against the decider's own `max_running_transactions`, so full partitions refused each other's work | A separate capacity. Four nodes at 150,000 tx/s completed 26,000 a second before, and all afterwards |
| Under overload every prepare became overdue and queried its decider: 17% of the samples | At most 64 queries at a time, and a home refuses new work for a slow decider before it prepares |

The second change came with hash tables for prepares and decisions, an undo log that does not allocate and one timer for
all attempts. They were not measured separately.

## Hops

| | Before | Backup relays | Two-hop reads | Client names the decider |
|---|---|---|---|---|
| `update_session` | 8 | 6 | | |
| `start_session` | 9 | 7 | | |
| Two-partition write with known keys | 8 | 7 | | 6 |
| Single-partition read | 4 | | 2 | |

- **The backup relays.** With one backup, its acceptance of a batch is the commit point, so it can send a vote or decision on
  without a return to the primary. With more backups no single one knows that point, and the old path remains.
- **Two-hop reads.** The client asks the backup for its term while the primary reads. Unlike a [lease](read_leases.md), that
  needs no clock.
- **The client names the decider.** The cold row's partition receives the request, so the hop from the home to the
  participant disappears, and the hot row still takes no lock.

`contention_benchmark --benchmark_filter=names_home:0` simulates the network and makes CPU time free. Cells are p50 / p99 in
milliseconds of two-row writes.

| Keys | Round trip | Before | Backup relays | Client names the decider |
|---|---|---|---|---|
| Zipf 0.9 and uniform | 0.2 ms | 0.93 / 1.03 | 0.82 / 0.91 | 0.70 / 0.79 |
| | 1.2 ms | 5.04 / 5.73 | 4.40 / 5.12 | 3.76 / 4.45 |
| Both Zipf 0.99 | 0.2 ms | 0.94 / 1.24 | 0.82 / 1.02 | 0.70 / 0.80 |
| | 1.2 ms | 5.08 / 13.0 | 4.42 / 8.39 | 3.79 / 8.07 |
| One row at 50,000 a second | 0.2 ms | 1.02 / 1.19 | 0.89 / 1.06 | 0.76 / 0.92 |
| | 1.2 ms | 5.30 / 6.53 | 4.67 / 5.94 | 4.10 / 6.11 |

A handoff ships rows and write sets between the primaries, so it could have cost CPU time. Four real nodes on a busy
machine ran `telco` at 400,000 tx/s for 4 s, alternating between a client that names the decider and one that does not:

| | Prepare from the home | Client names the decider |
|---|---|---|
| User time of the nodes, s | 9.23, 9.32, 9.29, 9.90 | 9.60, 9.64, 9.49, 9.69 |
| p50 of `transfer_credit`, ms | 3.30, 1.58, 1.50, 1.60 | 1.73, 1.46, 1.30, 1.23 |

That is about 2% more user time for a lower latency. Its effect on the highest rate was not measured.

The relay broke an assumption: a read's confirmation, now on another link, could overtake its rows and was dropped. The
simulator passed, because the attempt was retried after `attempt_timeout`; a `charging` run showed a p99 of 758 ms. A scenario now requires
that reordering times out no attempt.

The relay and the two-hop read have no Spin model. The simulator checks them, and `mutant_unconfirmed_term` and
`mutant_uncommitted_version` each remove one rule of the read.

## Wide transactions that conflict

With 64 or more clients, sysbench's `oltp_read_write` (about 410 keys in 24 partitions, skewed) commits only tens of transactions a second, and one
request was seen to pass its deadline after 626 attempts. Wait-die itself makes progress: with free CPU time,
`contention_benchmark --benchmark_filter=wide` commits 64 concurrent writes of 400 keys in 74 ms, with 517 retries and no stalled attempt.

I guessed that failing attempts saturate the CPU, and scaled the longest backoff by the number of participants. That was no gain: 65 and 63 tx/s
became 56 and 37 with a quarter of that factor, and 40 and 28 with all of it (four nodes, busy machine), and the simulated writes took twice as long.
About 80% of those sysbench transactions end in an optimistic conflict. The cause of the 626 attempts is still open.

## Not built

- Executing a large transaction in slices, so that it delays other keys by at most 25 ms. Execution, applying and the
  record's position in the replication stream would all have to be divided; see [transaction_work_limits.md](transaction_work_limits.md).
- A reply from the decider's backup straight to the client: one hop fewer, but a reply would arrive on another link than its request.
- Forwarding a unique-key lookup from the index's partition to the row's. Each forward of `route_forwarded_call` therefore costs a
  round trip between nodes.
