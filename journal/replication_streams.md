# Streams that outlive terms

## Problem

The design fences a deposed primary by requiring acknowledgements "in the current term". The literal
implementation puts the term into each batch and resynchronizes every follower at each view change. That
restarts a 10 GB copy whenever another learner is admitted, and adds a round trip to every failover.

## Decision

Batches carry no term. A follower accepts one numbered stream from one primary incarnation and abandons
it on installing a view with another primary. Continuing a stream across a view that keeps the primary
is indistinguishable from installing that view late, so it is safe. The primary counts an
acknowledgement only once it covers the latest term-start record, which gives "in the current term".

Two cases needed extra rules, both found by reasoning about skipped views:

- A follower's log can be ahead of its view. If it then installed an older view that makes it primary,
  terms in its log would decrease. It ignores a view whose term is below its last record's.
- A promoted node can miss a view in which another node was promoted and committed. So it fetches from a
  witness again in every term that is marked as promoting, even if it is already primary.

## Simplification: no later witnesses

The design lets later witnesses join as learners. Here a witness set only shrinks, and the suspended
node is failed when that is not enough. A suspension lasts at most 5 s, so the feature would matter only
for a second fault in the witness group within that time followed by a third in the first group.

## Wrong guess

The primary first decided to require a learner only when an acknowledgement made progress. A unit test
showed that the partition whose copy ends first then waits for the next record, up to one epoch on an
idle cluster. The decision moved into `poll`, and a learner acknowledges when it becomes admissible.

## Bugs that the simulator found

- Records could be sent before a copy's first piece, whose installation clears the state. The unit
  test's fake state had no such piece, so it passed. The first piece now leaves with `StreamStart`.
- Two runs of one stream ID could be spliced: once when a dropped stream was requested again, and once
  when frames for a dead incarnation reached its successor, whose IDs also started at 1. An ID is now
  started at most once, and IDs start at a value derived from the incarnation.

## Stalls while a learner catches up

After the heal of a split at 750,000 tx/s, requests stalled for 30 to 50 ms, and for up to 103 ms when
twelve nodes restarted. The guess was the move of the primaries, or TCP backoff. A timeline of 20 ms
intervals showed most stalls *before* each admission. The code had two causes:

- The source sent a whole 4 MiB window of each partition's backlog in one turn of its event loop. It
  now sends the new records and one piece of the backlog.
- A partition required the learner while the other partition's backlog filled their shared connection.
  A learner is now admissible only if no stream has reported a commit LSN above its tail.

Both changes were measured together; docs/performance_durability.md of commit 1446a4f has the result.

## The cost of more partitions

Six partitions for each worker should cost 3% more than one. The guess was that frames and the polling of idle partitions cause the
difference. **It was wrong, and the target is missed**, so the default is unchanged. The times are from `transaction_benchmark --groups 3`,
with eight variants at once on each of four CPUs, relative to two partitions before. That overstates cache misses.

| Each row includes the previous | `telco`: 1, 2, 6 partitions | `charging`: 1, 2, 6 partitions |
|---|---|---|
| Before | 0.79, 1, 1.63 | 0.78, 1, 1.43 |
| Only replicas with work are polled; trimming and the report wait for an event | 0.79, not run, 1.59 | 0.81, not run, 1.42 |
| A backup applies up to 48 records or 4 ms together; fewer commit probes | 0.74, 0.92, 1.36 | 0.78, 0.95, 1.31 |

On six real nodes with six partitions at 150,000 `charging` tx/s, the workers' user time was 20.3, 20.4, 20.9 µs, then 20.2, 19.9, 19.8,
then 19.7, 18.5, 20.6. A later build needed 13.6 to 15.4 µs with one partition, 14.7 to 17.6 with two and 18.1 to 19.1 with six. On 24 nodes,
six instead of two partitions cost `telco` nothing measurable and `charging` a fifth, in one run each.

Callgrind counts only 11% more instructions for `telco`, spread over 70 functions. The profile of real nodes grows where each partition has
its own memory: sessions' outcomes, prepares, the log's tail and table layouts. The streams' own functions are a small part of the
difference, so one stream for each pair of workers was not built. The partitions of a worker would have to share that state.
