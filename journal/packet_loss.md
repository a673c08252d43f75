# A node that loses packets

## Problem

With 5% loss on one of 24 nodes at 250,000 tx/s, release 0.1.0 changed its view 60 times in 32 s, failed
nodes twice, and stalled requests for up to 1.9 s. Each retransmission timeout is a silence of 200 ms.
The node was readmitted soon afterwards, and often the healthy peer was suspended instead, because both
ends of a lossy path see the same silence.

## Options

| Option | Judgement |
|---|---|
| A longer memory in the flap damper | Not built: it cannot tell which end is at fault, and would keep the healthy peer out |
| Retransmission counts from `TCP_INFO` | Not built at first: it misses inbound loss, and a split makes both sides look lossy |
| Gaps between worker heartbeats | Not built: log traffic repairs most losses at once, and a worker has only one peer |
| Each control thread counts late replies from different processes | Built. These connections are quiet, so every loss costs 100 ms or more |

## Wrong guesses

- **One split is one event.** After a heal, the connections leave TCP's backoff one by one, so the late replies did
  not overlap, and ten splits in 30 s suspended four healthy nodes. A heal now discards the evidence, and each
  connection must deliver a timely reply before it counts again.
- **The diagnosis is enough.** In the second before it, the lossy node can get its healthy peer suspended. It then
  saw that peer stall as a learner and delayed its readmission, for 46 s in the simulator at 10%. A node that has
  diagnosed its own loss now applies no backoff. The admission still needs a moment without a retransmission: in one
  of six seeds, with every tenth packet 100 to 220 ms late, that took 19 s.

A paused rack also delays the replies of many processes. So each reply says whether its thread has just resumed,
and the control thread now wakes at least every 50 ms to know that.

## Heavy loss

With 30% loss, release 0.2.0 diagnosed nothing, or only after 7 s. Many replies were then later than
`control_timeout`, each of which counted as a heal and discarded the evidence. The suspended node kept offering
itself as a learner, and each attempt stalled its group until a view released it: six times in one run with 30%
outbound loss. The opposite error appeared too: on a busy host, one split of 100 ms gave three late replies that did
not overlap, and two healthy nodes were out for 10 s.

| Option | Judgement |
|---|---|
| Count only delays below `control_timeout`, and retract those that overlap a longer one | Not built: at 30%, some path is always in a long delay |
| Ignore heals while the node is not live | Not built: three splits in 10 s would keep the whole losing side out |
| **A heal keeps the evidence of the last 2 s, and a path counts only if it was timely since the previous evidence** | Chosen. One split now counts once, whatever its length |

In the simulator at 30%, the node sent 3,498 heartbeats without the diagnosis in 30 s, and now sends none.

With about four runnable threads for each core, a cluster of 18 or 36 nodes with TLS diagnosed loss on most nodes
while it started; 0.2.0 did so on 27 of 37 processes in one of two starts. Delays within 2 s after a stall of the
node's own thread are now no evidence. That did not end it: two of eight starts of 36 nodes were still affected, and
the gain of the rule alone was not measured.

## Light loss and busy hosts

Late replies alone missed 1% loss and blamed busy hosts. Both ends now exchange their retransmission counts from `TCP_INFO`, which
covers inbound loss, and one split still counts once. See [RES16](bugs/RES16.md) and [DOC7](bugs/DOC7.md).

## Rare retransmissions

On 24 virtual machines with a round trip of 4 ms and much jitter, 0.02% of the segments were retransmitted, probably as tail loss probes. That caused 75 suspensions in five minutes,
because three events sufficed at any rate. The diagnosis now also needs a share of lost heartbeats, absolute and relative to the other processes.
