# The simulator and the history checker

All times were measured on a 32-core machine that other builds and benchmarks were using, so they are noisy.

## Problem

The parts of the design were checked in separate models. Their composition, and the code, were not. The goal was
one million runs of the real code with combined faults, at about 100 ms of CPU each.

## Decisions

**Disk threads run on fibers.** A disk actor makes blocking calls, and power must be able to fail between any
two of them. Two alternatives were considered and not built. Failing the Nth call cannot model a stall. Stamping
each call with a future completion time lets one thread see another's future files. With Boost.Context a call
suspends its thread, and a crash resumes it with errors until it returns.

**The database records its own version order.** A search over serial orders is exponential, and unknown outcomes
and lost epochs widen it. Each write instead inserts a ledger row with the key's sequence number, so the check is
a replay and one cycle search. Reads deliberately need not return that number: reading it would make them
conflict with every pending write, and hide bugs in the column-level conflict rule. The price is that a read
is matched with a range of versions.

**A low mean load, with a burst before each fault.** A run has about 700 operations and 53,000 events. In 12,000
seeds, 9,683 still had a coordinator takeover with a pending decision, 6,455 a cluster recovery, 6,418 a copy and
2,165 a promotion from a witness.

**One child process for each seed.** An abort then fails one seed, and no state passes between seeds. A seed
costs 105 to 118 ms. The profile is flat: 20% in libc (mostly the allocator), 11% in the kernel and 4% in the
event queue. It was not optimized further.

## Bugs found

| Component | Frequency | Bug |
|---|---|---|
| Replication | 62 of 6,000 seeds | A copy sent log records before its first piece. That piece showed the state at the start LSN, and installing it erased those records. |
| Replication | 25 of 6,000 seeds, with the next | A repeated request started a dropped stream again under the same ID, and the follower joined the beginning of one stream to the rest of the other. |
| Replication | | Stream IDs restarted at 1 in each incarnation, so a restarted node accepted frames for its predecessor. |
| Membership | 11 of 2,000 seeds | The arbitrator reached both sides of a split along group boundaries and relayed its evidence of a quorum, so neither side refused requests within 3 s. |
| Replication | 1 of 15,000 seeds | A promoted node had discarded log records that its witness lacked, because it knew a higher commit LSN than the primary that started the witness's log. The node aborted. |
| Replication | 1 of 30,000 seeds | A learner became required while it still lacked a committed record. The uncommitted log then outgrew its limit, the primary discarded that record, and it aborted when the learner asked for it. |
| Durability | 1 of 15,000 seeds | The watermark passed a lagging disk on the stale report of a dead peer. That peer's disk was damaged, so no disk could restore the restart epoch. |
| Durability | 1 of 15,000 seeds | A node whose log had failed still reported a complete disk while the watermark was about to pass it. |

Before the first three were fixed, 5 further seeds of those 6,000 ended with different replicas and no abort. Most of the
others were caught by release-build assertions, before any client saw a wrong answer.

Scripted case 3 showed a weakness that breaks no promise: after a split, the winning side excluded the
unreachable nodes in two views, and so needed the arbitrator twice.

## Three paths that a million seeds missed

Three counters stayed zero in 1,000,500 seeds. More seeds could not have reached them.

| Path | Why it never ran | Change | Seeds of 100,000 |
|---|---|---|---|
| Row expiry | No table had an expiry column. | One seed of four inserts expired rows with a unique key and renews half of them. | 24,795 |
| Refusal `unknown_program` | The simulated network discarded frames between a connection's failure and its report. The real transport reconnects for them, so a request can name a program that the old connection registered. | The fault `delay_failure_reports` | 7,377 |
| Duplicate prepare | The transport delivers at most once, and a coordinator retries with a new attempt ID. | The fault `duplicate_prepares` delivers a copy up to 200 ms later, outside the transport's contract. | 12,162 |

The clocks of simulated processes differ by hours, so an expiry time either precedes or follows all of them. The
workload therefore tests the race between deletion and renewal, and not the accuracy of the expiry time.

The 100,000 seeds (commit 28b8c1a; 25,000 from 2132783190000, and 37,500 each from 902664054000 and 1516151910000)
found no bug. The mutant `unconditional_expiry` fails 30 of 400 seeds and `repeated_prepare` 274 of 400. No mutant
covers `unknown_program`; the history checker checks the resent requests like all others.

## Wrong guesses

- **Random partitions test the arbitrator.** The `double_grant` mutant failed only 1 of 400 seeds, because the
  arbitrator learns the chosen view a round trip after its grant. With a fault that cuts it off at the grant,
  36 of 300 seeds fail. The other mutants fail in 81 of 400 (`early_reply`), 63 of 400 (`unconfirmed_read`) and
  110 of 119 seeds (`missing_sync`).
- **A read's epoch covers every earlier write of its key.** One of 12,000 seeds disproved it: a read of a key's items
  passed a prepared change of its balance, which is correct. The rule now counts only the writes of what was read.
- **A duplicate alias concerns a transaction's first written key.** It concerns the key whose alias is set. The
  checker reported false violations.
- **A healthy cluster has no view change ahead.** In 1 of 30,000 seeds, a proposal from the time of a split was
  chosen 350 ms after the heal and interrupted the final scan. The final checks now run a second time if they
  got no answer and the view changed meanwhile.
- **A 2 KiB log limit is a harder test of copying** (case 15). With that limit and a 16 KiB window the copy
  restarted. With a 2 KiB window and a 5 ms round trip the learner was not admitted within 15 s. The test
  uses a 16 KiB limit and a 4 KiB window.
- **Short fuzzer runs with one corpus add up.** `protocol_fuzz` runs about 27 inputs a second, so a process spent
  115 s of a 165 s run on reloading 3,100 inputs, and coverage stayed at 24,746 edges. With 200 random inputs for each
  process and `-len_control=0 -max_len=256`, it reached 25,530.

## Sweeps of release 0.1.0

The sweeps ran with all faults on AMD EPYC virtual machines, from random first seeds.

| Command | Commit | Seeds | Failed | CPU time for each seed |
|---|---|---|---|---|
| `tessdb_sim --count N --counters` | f0afc25 | 1,000,500 | 0 | 99 ms |
| `tessdb_sim --count N --nodes 144 --workers 1` | f0afc25 | 1,160 | 0 | 8.0 s |
| `tessdb_sim --count N --counters` | 28b8c1a | 100,000 | 0 | 104 ms |
| `tessdb_sim --count N` | 4ae9cfd | 10,000 | 0 | 127 ms, on a busy machine |

Commit f0afc25 has no expiring rows, late failure reports or duplicate prepares. The 100,000 seeds
of 28b8c1a ran these paths:

| Path | Times | Seeds |
|---|---|---|
| Deletion of an expired row (started) | 1,582,915 | 24,795 |
| Refusal `unknown_program` | 24,079 | 7,377 |
| Ignored duplicate prepare | 283,607 | 12,162 |

The 1,000,500 seeds ran these recovery paths:

| Path | Times | Seeds |
|---|---|---|
| View change | 9,545,868 | 988,551 |
| Adoption of an earlier proposal | 563,158 | 296,731 |
| Use of a provisional view by a node | 9,900,419 | 651,027 |
| Suspension | 2,063,683 | 665,591 |
| Resumption | 527,833 | 297,660 |
| Replacement of witnesses | 167,142 | 105,080 |
| Promotion from a witness | 180,967 | 123,829 |
| Fetch from a former witness | 313,457 | 26,441 |
| Takeover of a decision | 4,913,126 | 804,224 |
| Abort by an outcome query | 6,838,648 | 563,994 |
| Revocation of uncommitted records | 2,541,636 | 686,542 |
| Log truncation | 1,499,757 | 492,803 |
| Copy of a partition | 2,434,966 | 518,112 |
| Stalled learner | 144,353 | 57,874 |
| Recovery round | 941,600 | 542,696 |
| Cluster recovery | 674,504 | 534,878 |
| Damaged data file | 77,728 | 61,047 |
| Damaged voter file | 45,864 | 43,581 |
| Wait for the current disk of a last replica | 52,186 | 52,186 |
| Declaration by the operator | 5,635 | 5,627 |

## Sweeps of 0.3.0, 2027-01-08

Random runs now give each frame a service time of up to 40 µs, and the monitor checks every ack set against P1. No sweep
of 200,000 seeds has passed since. No seed had a wrong answer in its history, but a run ends at its first violation.

| Commit | Seeds | Failed | Did not end |
|---|---|---|---|
| 9dafb9a | 220,000 | 16 | 1 |
| 8781fec | 201,600 from 420000000 | 11 | 0 |
| 8e621db | 201,600 from 440000000 | 13 | 1 |
| Builds between 131e9f0 and 4593814 | Over 300,000 | 5 | 0 |
| 7414444 | 200,000 from 600000000 | 2 | 0 |

They led to these fixes:

| Defect | Commit |
|---|---|
| A node stayed listed as drained after a cluster recovery, so it lost its vote when it was next suspended | 63cb371 |
| Wait-die ages came from each host's clock | 3a8d100 |
| Retiring nodes had to be switchable at the same instant | 7c5085b |
| A learner's window could be smaller than the writes of one round trip | 8f5d74b |
| A lost piece of a fetched window made a replica unusable; witnesses or promotions alternated forever; witnesses of the same rack replaced a silent arbitrator | 944f5ad, 8781fec, 12971bd, 8e621db |

12971bd itself made witnesses alternate in about one of 2,000 seeds, and 8e621db repairs that.

### The failures of 8e621db and its predecessors

A seed reproduces only on its commit. The first six fixes each have a scripted test that fails without it.

| Seed and commit | Failure | Cause | Change |
|---|---|---|---|
| 430169359, 12971bd | P1: a cluster recovery although a suspended primary has every commit | A delayed view promoted a node that had started a copy meanwhile, and the only witness had restarted. That node then counted as having lost commits | It stays listed, and answers that it adds nothing to the partitions that it lacks |
| 440018877 and 440033749, 8e621db | P1: an ack set has no whole group and no arbitrator | The arbitrator was late or cut off, and the planner took the part of a group that had answered | The candidates are one ordered list, and the first that includes all running nodes of some group wins. Making the silent arbitrator a witness was rejected: it would become necessary for a quorum |
| 440164303, 8e621db | Two views have one number | The arbitrator was drained, the only data voter added a group, and its disk was rolled back to before that | A single voter starts no new node until the arbitrator has synced a view with it |
| 420106380, 8781fec | An arbitrator never rejoins | Every node of its old view had retired, and it ignored the probes of unknown nodes | The leader sends its view to unreachable processes |
| 420053472, 8781fec | No disk restores a group | I had taken this for an error of the simulator. A power loss dropped the unsynced index of a segment, so the next start scanned it, found a damaged block that nothing needed, and discarded every partition | The index is synced |
| 430005120, 12971bd | A client never connects | Every node received its first request and lost its power. The client waited on those connections | It repeats the request each second |
| 440079826, 8e621db; 420123151, 8781fec | P5: both sides serve | I had blamed absent voters that alternated. They did, but nodes that joined during the split connected its sides | The simulator splits those too. A voter is dropped only if no proposer reaches it |
| 440048951, 8e621db; 430184518, 12971bd | P1: a needless recovery | The monitor forgot that a node's restore had failed | It remembers that until the node is listed again |
| 440127164, 8e621db | Ten minutes of CPU time | The simulated disk scanned its directory for each new file | It does so only for renames |
| 440009956, 440105720 and 440149460, 8e621db | A write is refused, or rejoins take over 20 s | Transactions over 24 to 48 partitions and their retries saturated a witness at 20 to 40 µs for each frame | A replica is copied if its backlog shrinks too slowly (d0a4c75). The saturation remains |

In five more seeds a write of all keys starved; [starvation.md](starvation.md) has the causes.

The leader's extra message changed the timing of a scripted split, after which a node diagnosed packet loss. A replaced connection had delivered
probes that later ones had overtaken. My first guess, that evidence of earlier splits had added up, was wrong.

7414444 closes two more ways to an unsafe ack set during a promotion: a replica that reported an unusable log, and a restarted
arbitrator that had not answered yet.

### Open failures

The causes are read from the traces.

| Seed and commit | Failure | Cause |
|---|---|---|
| 600166209, 7414444 | P1: an ack set has no whole group and no arbitrator | The only witness crashed after its peer was drained, while the arbitrator was cut off. No candidate included all running nodes of a group, and the planner took another one instead of waiting |
| 600146441, 7414444 | No disk restores a group | A node counted as complete although a block of one checkpoint was unreadable, and its peer's disk restored nothing. Why no earlier restore found the block is not known |
| About 1 in 100,000 | Moves take over 30 s | Transactions over 48 partitions saturate workers at 20 to 40 µs for each frame, so copies stall and are cancelled |

### Real processes

Each cluster ran on one virtual machine with 8 cores.

| Check | Commit | Runs | Failed | Lost commits |
|---|---|---|---|---|
| `benchmarks.rack_loss`, absences of 50 ms to 60 s | 9dafb9a | 960 | 1: a failover ended the checker's scan | 0 of 2,255,306 |
| The same, up to 2 s | 8781fec | 768 | 2: of 36 nodes, not all were live within 30 s. A simulator sweep shared that machine | 0 of 983,322 |
| `benchmarks.random_faults` | 9dafb9a | 96 | 1: the checker reported P5 for a takeover. The logs show a gap of 1.1 s between the two sides | |
| The same | 8781fec | 48 | 1: `bench run` read its ledger while a group was offline | |

## Cost of a seed

A seed takes 0.55 to 0.8 CPU-s on a loaded machine. The profile is flat: no function of the project has 2%, and the checks that observe frames have about 2% together. The allocator had 13%, and
jemalloc took 40 seeds from 793 to 758 ms each.

34,000 consecutive seeds from 2100000000, on six builds from 132e2268 on, had two failures, both of liveness: [MEMB221](bugs/MEMB221.md) and [MEMB223](bugs/MEMB223.md). The last 12,500 ran after those fixes.
With `--saturate`, 2 of 650 seeds did not become healthy. In one, the consumer of a subscription lagged, which keeps a retiring group. The other is [DOC8](bugs/DOC8.md).

Runs with over 48 nodes skip the check of simultaneous crashes. With a hundredth of its gaps, it passed in five runs of 144 nodes, which took 21 to 114 CPU-s. A sixth had not reached it after 280 s.
