# Confirmed reads against leases

## Problem

A primary answers a read only after its replicas acknowledge a later batch. That needs no clock, but costs
a round trip. How much would a lease save?

## The experiment

Commit a815592 adds `transaction.read_lease_duration`, and 82a961b removes it. A confirmed barrier gives
the primary a lease from the time of its request. Within the lease, a single-partition read is answered at
once unless it saw an unconfirmed write. A new primary serves nothing for one lease duration.

All runs use a build of that code, `telco`, real processes and a lease of 100 ms, and alternate between the
two variants. The machine is a virtual one with 32 vCPUs and a noisy host, so the tails are only indicative.
Cells are p50 / p99 in milliseconds of each run.

| 4 nodes, 40,000 tx/s, 2 s | Type | Confirmed | Lease |
|---|---|---|---|
| Loopback | `get_profile` | 0.27 / 0.47, 0.29 / 0.50, 0.31 / 1.20 | 0.24 / 0.42, 0.23 / 0.41, 0.26 / 0.74 |
| | `transfer_credit` | 0.32 / 0.53, 0.34 / 0.56, 0.37 / 1.10 | 0.35 / 0.56, 0.31 / 0.52, 0.41 / 1.20 |
| Round trip of 1.2 ms | `get_profile` | 3.46 / 13.8, 3.15 / 7.42, 2.85 / 3.38 | 2.21 / 9.60, 1.75 / 5.06, 1.50 / 3.06 |
| | `transfer_credit` | 6.18 / 20.7, 5.79 / 10.8, 5.44 / 6.11 | 6.53 / 20.5, 5.86 / 11.5, 5.38 / 6.08 |

The kernel has no netem, so a process behind a TUN device delayed every packet by 0.6 ms, those of the
client included. On loopback, leases saved 5% to 7% of the TCP segments.

| 24 nodes, loopback, 1.5 million tx/s, 3 s | Confirmed | Lease |
|---|---|---|
| p50 of `get_profile` | 0.78, 0.91 | 0.76, 0.80 |
| p50 of `reserve_credit` | 0.78, 0.91 | 0.85, 0.90 |
| p50 of `transfer_credit` | 1.00, 1.30 | 1.14, 1.21 |

A first pair of those runs fell seconds behind its schedule in both variants. At 2.5 million tx/s, so did
both runs with leases and one of six without. The cause was not isolated in these runs, so they say nothing
reliable about the highest rate.

## Decision

Reads stay confirmed. Clock-free safety costs a read 0.05 to 0.1 ms on loopback, and doubles its median on
a slow network. But a lease helps the p99 much less, because a hot row nearly always has an unconfirmed
write, and it does nothing for the slowest type, which sets the headline figure. It would also add its
duration to every failover.
