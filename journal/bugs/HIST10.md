# HIST10: writes are acknowledged after a whole group has stopped

- **Found by:** the history tester (a model).
- **Symptom:** other groups acknowledged writes for 115 to 144 ms, and the recovery discarded them.
- **Cause:** a healthy group has no witness, so its loss needs a cluster recovery. The others noticed it only through missing epochs.
- **Fix:** `LivenessGuard`. The result of a write waits for a round that started after the request arrived, and in which a live replica or a
  backfilled witness of every other unsealed group has answered. One node collects the rounds for all.
- **Limit:** the recovery still discards the writes that started before the stop and were not durable: 7 and 13 in two runs of the script. That is outside P1.
- **Cost:** see [the costs of the fixes](../fix_costs.md). In a split with a whole group on each side, the leader's side no longer acknowledges
  writes for its first 160 ms. They end as "outcome unknown".
- **Designs that were not built:**
  - Permanent witnesses would also keep the earlier writes. Each primary would send its log three times instead of once, the pause of one node
    would stall two groups, and every health check takes witnesses for a sign of a fault.
  - A round before each commit, as for HIST9, deadlocks: a seal needs commits while its group has no replica. It would also hold locks and reads.
- **Failed attempts,** in `OverloadScenarioTest`, which needs 86,400 commits and a durable lag of at most 1,000 ms:

  | Design | Commits | On a slow network | Lag of the two tests with pauses, ms |
  |---|---|---|---|
  | No guard | 89,703 | 87,326 | 840, 760 |
  | A round at the arrival of each write; fixed timeouts | 86,386 | 84,799 | 1,360, 1,440 |
  | Also up to 20 ms between slow rounds | 87,541 | 85,804 | 840, 680 |
  | Instead a round only when a result waits | 87,100 | 84,707 | 880, 960 |
  | **Also timeouts that follow the rounds' duration** | 89,132 | 86,845 | 880, 840 |

  The wrong guess was that there were too many rounds. Under load each round missed its timeouts, and so sent three times the probes.
- **Pauses between slow rounds:** with the later fixes, the test on a slow network failed with 85,896 commits. Rounds now pause for the excess of
  their mean duration over 5 ms, which gives 87,029 and delays a write by up to 15 ms there. Eight settings of the pause gave 86,258 to 87,091,
  two of them below the limit, so the margin was small until [MEMB201](MEMB201.md).
- **Test:** `test_recovery_keeps_writes_that_started_after_the_stop` in `tests/fault/test_group_loss.py`, and `LivenessGuardScenarioTest`.
  `SplitGuardScenarioTest.OnlyOneSideCommitsWhereverTheArbitratorIs` now sees the commit of the leader's side through a read, and requires that it is not acknowledged.
