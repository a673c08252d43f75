# MEMB150: an absent replica cannot replace a peer that is lost after `cluster stop`

- **Found by:** the tester of the tools (a model).
- **Symptom:** the cluster waited for the lost disk. A declaration returned all groups to the epoch of the replica's departure, and lost 719 to 1,099 durable commits.
- **Cause:** a recovery counted only the disks of data nodes. Restarted processes gave their workers no view, and fenced workers ignored fetches, so
  the witnesses' files extended no disk.
- **Fix:** while a recovery lacks a disk of a group that had witnesses, the fenced workers install the last view, and that group's replicas fetch from the
  witnesses' files. The recovery waits while one of them makes progress.
- **Twin:** after the declaration of a group's live nodes, no watermark may show that the remaining disk is outdated. That disk is extended too, and
  the recovery takes the last epoch that every group restores.
- **Second twin,** found by the tester of this fix (a model): a declared peer that ran with an empty disk counted as a disk of its group, so nothing was
  fetched, and 500 of 1,000 durable rows were lost. A declared node no longer counts (`test_empty_disk_of_a_declared_peer_does_not_hide_the_witness_log`).
- **Limit:** after a power loss the files can end before the durable epoch. The cluster then waits as before, and a declaration loses less.
  The forecast of a declaration uses the disks as they are, so it can name an earlier epoch than the one that is recovered.
- **Cost:** such a recovery restores every disk twice, and waits 1 s after the last fetched record.
- **Test:** `test_absent_node_replaces_its_peer_after_a_cluster_stop`, and `WitnessLogScenarioTest.*AfterAClusterStop`.
  `DeclarationTest.RecoveryFallsBackToAnEarlierGeneration` and `test_declaration_asks_again_if_an_outdated_node_reports_its_disk_later` now delete the
  arbitrator's witness files, which would prevent the loss that they expect.
- **Third twin,** found by the tester of the fixes (a model): epochs keep closing while the arbitrator exits, so it had acknowledged the record that closes the last watermark without
  learning that it was committed. The fetched disk ended one epoch early, and `status` advised a backup (4 of 18 stops with 10 ms epochs). At a cluster stop, a witness now stores its whole log as
  committed, as it does when a recovery ends the generation. The tester's script failed in trial 5 before, and passes 20 trials. `test_witness_log_reaches_the_last_watermark_of_a_cluster_stop` shows it only in some runs.
