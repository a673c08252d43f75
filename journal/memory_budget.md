# The memory budget

## Problem

The default memory limit left 256 MiB and 30% of a node's share for everything but rows. The buffers had fixed
limits, though: 256 MiB of log for each worker, and for each partition 64 MiB of disk backlog and 32 MiB of witness
records. A full node with a share of 512 MiB and two workers peaked at 969 MiB after its peer was killed, and a
witness with a stalled disk at 1,321 MiB. The kernel would have killed the last replica.

## Options

| Option | Outcome |
|---|---|
| Subtract the buffer limits from the data limit | Not built: they add up to several GiB for one worker, and upgraded nodes would be over their limit |
| Refuse writes by the resident size | Not built: a backup and a witness cannot refuse, and one stalled disk would stop the cluster for good |
| Scale the buffer limits to the share | Stays within the share, but weakens P1; see below |
| **Scale them, and make the logs apply backpressure** | Chosen: peaks of 298 to 393 MiB in the same test |

## Wrong guess

Scaling looked sufficient. But two of the limits were enforced by dropping records that a promotion needs: a primary
trimmed log that no disk had yet, and a witness dropped records as soon as its disk lagged. With 2 MiB for each
partition, one large transaction would have done either. Two simulator scenarios with small limits showed that the
absent replica could then not be promoted.

A live replica now keeps its log until it is durable, and its worker refuses writes above the limit. That also
bounds the backlog of a disk that counts, which only `max_durable_lag` did before. A witness withholds its
acknowledgements, and drops records only if its disk fails or makes no progress for `disk_timeout`. Both limits apply
to a whole worker, so a hot partition can use all of it, and the number of witnessed groups does not matter.

## Not covered

Results that clients have not acknowledged keep their limit of 128 MiB for each partition. They are replicated
state, so a limit that follows the host could differ between replicas. The connection buffers have a floor of 64 MiB
for each thread, which exceeds their part on a small node.
