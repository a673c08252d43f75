# Round trips on separate machines

## Problem

On 24 machines with a bare round trip of 2 ms, release 0.5.0 needed 8 round trips for a read, 14 for a write and about 30 for a `charging` transaction, while its workers were mostly idle.

The question that one machine cannot answer: how much of that is the [pacing](congestion_pacing.md), and how does the round trip of such hosts depend on their packet rate? The cost of a packet
is in their virtual network, and the number of links needs all 24 nodes and 8 generator machines. The data may be small.

The second question for them: which stage of a handoff takes the time that the pacing does not explain, and do the bytes or the workers limit `charging`?
