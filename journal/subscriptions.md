# Subscriptions

## Problem

Billing polled for usage records, which misses late commits. It needs each change once, and none that a power loss or a failover undoes.

## Positions

The log is not in epoch order: a prepare has the effects, and a later resolve record names their epoch. So a reader must resume before the oldest prepare that commits after its position.

| Option | Result |
|---|---|
| The server seeks by epoch | The index knows only closed epochs, partitions skip closes, and after a restart the first extent's epoch is 0. The server could not prove that nothing is missing |
| The consumer stores a position for each partition, and the catalog | Kilobytes with each output transaction |
| **The cluster stores those, and the consumer only an epoch (chosen)** | A reader resumes at the acknowledged close records, whose terms the server compares, and skips up to the consumer's epoch |

A consumer stores its position only with output, but acknowledges empty batches too. The row therefore has the last epoch with a visible change, and any position from there on is valid.

The library decodes, so the nodes pay nothing for rows, filters or text. The price is that a consumer of one table receives the whole log, about 250 B for each `charging` transaction, and needs the library of the active version.

## Retention

| Option | Result |
|---|---|
| A reference table, which every worker has | Each acknowledgement would prepare in all partitions, and take the lock of all reference tables, such as the tariffs |
| The view | A Paxos round for each acknowledgement |
| One partition has the rows; a node keeps everything until it hears from any primary whether subscriptions exist | Built first. Clusters without subscriptions sent one more message for each primary, and a paused node could spread an outdated "none" |
| **One partition has the rows; the epoch messages carry the minimum, and each node stores it in its watermark (chosen)** | No message without a subscription, and a restart needs nobody |

The minimum is passed on only once its epoch is durable and protected. Otherwise a power loss would return the row to a position whose log is gone.

A copy or a move used to discard the log. Making moves wait would let a stalled consumer stop the balancer, and a copy cannot wait. So the former log stays on its disk, and the reader asks every node.
Only a retirement waits.

With a standby, the server treats the protected epoch as the durable one. Gating in the library would have buffered without bound while the standby is down.

## What failed

- 2 of 200 seeds with crashes and moves ended with "too old" although the log was never lost. A consumer reopened its cursor while its last acknowledgement was under way, read the earlier
  resume point, and the acknowledgement then released that. The reader now looks at the row again before it gives up. 300 further seeds passed.
- One seed never retired a node: a recovery had brought back a staged table, which holds the resume point. A gateway drops those; the simulator's consumer now does too.
- The lag gauge first used the host's clock, and a scenario with clocks that differ by hours never saw it fall.
- `read` first ended one epoch after that of the subscriptions' partition, which a lagging worker can leave behind an acknowledged commit. It now asks for a snapshot's epoch.

## The cost at the nodes

`benchmarks/subscription.py`, `charging` at 41,667 tx/s on 4 nodes and eight reserved cores of a busy host, check build, single runs of 8 s. The figure is the CPU time of the threads other than workers.

| Reader | Without a subscription | With one | Link |
|---|---|---|---|
| From the files | 3.42 µs/tx | 6.70 | 243 B/tx |
| From the log lane's memory, as stored | 3.44 | 4.08 | 258 |

Wrong guess: that one request for all partitions was needed. Requests already wait for the same durable epoch, so they pass each thread together. The profile had direct reads with their interrupts and
thread switches first, and then the decoding and second encoding. An entry may have records after its close record, which are not final. Ending entries at the close would have changed the
write path of every cluster, so the reply has the last final LSN, and the next one starts with that remainder, decoded.

Decoding on the client's thread while the command formats raised the catch-up of all tables from 8.7 to 10.4 times the write rate, and left one table at 10.7 and 10.8.

## Not built

- A backlog is decoded and encoded again at the nodes, one request at a time for each partition. Passing stored entries there too is the next step for the catch-up rate.
- `pgoutput`. It needs whole rows for updates, which the log lacks.
