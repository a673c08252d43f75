# MEMB92: overlapping faults cause a needless recovery or a failed check

- **Found by:** the simulator, in 14,800 new seeds on 9577e09. None has been tried on real processes.
- **Causes:** five seeds failed for five reasons.

| Seed | Cause | Fix |
|---|---|---|
| 810012999 | A node was drained while the arbitrator was silent, so the view failed it instead of suspending it. Without a suspension term, it could not prove that its memory had every commit, and the restart of its peer caused a recovery | The node is suspended unless the arbitrator is declared stopped, because even a silent arbitrator becomes the witness. A drain that needs the arbitrator first waits for its answer |
| 810001561 | The only process that knew a provisional view had a stalled disk, and could not sync its promise. The others recovered without that view, whose witness had the group's commits | The voter sends its accepted proposal before the sync. A recovery waits for it and adopts it |
| 810000693 | A suspended node completed a checkpoint without waiting for the witnesses, and was promoted just before a power loss. Only a backup then had the records that the witnesses lacked, and backups did not answer a backfill | See [MEMB60](MEMB60.md) |
| 810013895 | The simulator's fault. It damaged a file of a running node, and 80 ms later stopped that node's only peer. No intact disk had the durable epoch, so the cluster waited, as P2 says | If such damage was undetected when the disk became the only counted one of its group, the simulator reverts it after the restarted node has not served for 1 s. Reverting it at the restart would hide a node that serves from that disk. Reverting it only at the end failed in 1 of 8,000 seeds |
| 810005339 | The simulator's check. All live nodes died 19 ms after a heal, and TCP's backoff delayed the promotion beyond the client's `unavailable_timeout` of 250 ms. The check then ended the run; the wait was not endless | [TEST14](TEST14.md) |

- **Twins of 810012999:** a forced drain leaves the view even without the arbitrator. That seed's arbitrator still had an older log, whose end proved that it had acknowledged
  nothing since. Without one, its successor had no proof, and the cluster still recovered. An idle arbitrator now keeps an `IdleMarker` in shared memory, which gives that proof
  unless its host restarts. Its voter state cannot, because the disk may be an old copy. The drained node also exited at once when it was promoted; it now waits for its commits to become durable.
- **Cost:** one more message in a recovery round, and one round trip before a drain.
- **Tests:** `NodeThatIsDrainedWithoutTheArbitratorTakesOverFromItsMemory`, `DrainWaitsForAnArbitratorThatIsNotSuspectedYet` and `RecoveryAdoptsAProvisionalViewFromAVoterWithAStalledDisk`
  in `OverlapOfTwoScenarioTest`. Each fails without its fix. The seeds themselves give other runs after any change of the product.
