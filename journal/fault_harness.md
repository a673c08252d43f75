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
