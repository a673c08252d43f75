# The fault harness for real processes

Tests must check guarantees on any machine, and benchmarks must time the same faults. So a scenario
only injects a fault, waits for the cluster's reaction and records times; the caller decides what to
assert. The tests assert no latency, and passed at a load average of 80 on 32 cores, apart from the
product's faults below.

## Partitions

| Option | Judgement |
|---|---|
| Firewall rules by port on loopback | Not built: changes the machine's own firewall, and cannot tell the senders apart |
| A bridge, with rules in each host's namespace | Not built: 25 separate changes make each split begin as a series of partial partitions, with no single start time for "commits nothing from the moment of the split" |
| A router namespace with one nftables rule | Chosen: a split and a heal are atomic, and `tessdb status` in the router sees both sides |

Namespaces are anonymous and processes are children with a parent-death signal, so a killed test leaves
neither behind.

## What the first runs found

- After a split along group boundaries, with the arbitrator reachable from both sides, no node refused
  requests: the arbitrator relayed evidence of a quorum.
- A client that was not polled during a restart and a kill never found the new primary.
- A joining node aborted on a log record at the start of its copy.
- At 1.2 million tx/s with a 500 ms timeout, four nodes on a busy machine completed no transaction at all.
- The history checker reported false violations for duplicate unique keys.

## The rack loss matrix

Each case has its own cluster, because the lost nodes must stay lost while the history is checked. All runs shared a
machine with two to four runnable threads for each core.

| Build | Absences | Cases | Failed | Lost commits |
|---|---|---|---|---|
| 0.2.0 | Up to 2 s | 30 | 16, of which 11 had a cluster recovery | 149 |
| With the arbitrator's log | Up to 2 s | 384 | 1, before its fault | 0 |
| The same | 60 s | 21, then stopped | 6: [epochs continued too low](epoch_protocol.md#epochs-that-no-survivor-has-heard-of) | 0 in the others |
| With that fixed | 60 s | 96 | 2, before their faults | 0 |

The three failures before a fault were [false diagnoses of packet loss](packet_loss.md#heavy-loss) during the start.
