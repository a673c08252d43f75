# MEMB92: overlapping faults cause a needless recovery or a failed check

- **Found by:** the simulator, in 14,800 new seeds on 9577e09. None has been tried on real processes.
- **Causes:** five seeds failed for five reasons.

| Seed | Cause | Fix |
|---|---|---|
| 810012999 | A node was drained while the arbitrator was silent, so the view failed it instead of suspending it. Without a suspension term, it could not prove that its memory had every commit, and the restart of its peer caused a recovery | The node is suspended unless the arbitrator is declared stopped, because even a silent arbitrator becomes the witness |
| 810001561 | The only process that knew a provisional view had a stalled disk, and could not sync its promise. The others recovered without that view, whose witness had the group's commits | The voter sends its accepted proposal before the sync. A recovery waits for it and adopts it |
| 810000693 | A gap in the witnesses' log | [MEMB130](MEMB130.md) |
| 810013895 | The simulator's fault. It damaged a file of a running node, and 80 ms later stopped that node's only peer. No intact disk had the durable epoch, so the cluster waited, as P2 says | The simulator reverts that damage if the disk became the only counted one of its group and the recovery waits for a disk |
| 810005339 | The simulator's check. All live nodes died 19 ms after a heal, and TCP's backoff delayed the promotion beyond the client's `unavailable_timeout` of 250 ms. The check then ended the run; the wait was not endless | [TEST14](TEST14.md) |

- **Cost:** one more message in a recovery round.
- **Tests:** `NodeThatIsDrainedWithoutTheArbitratorTakesOverFromItsMemory` and `RecoveryAdoptsAProvisionalViewFromAVoterWithAStalledDisk`
  in `OverlapOfTwoScenarioTest`. Each fails without its fix, with the seed's violation. The seeds themselves give other runs after any change of the product.
