# MEMB60: an absent replica cannot take over after overlapping faults

- **Found by:** the simulator, with `--takeover`: 48 of 3,000 seeds on 8b086cf.
- **Symptom:** after the peers of long absent nodes were erased, the cluster waited for a disk or for a quorum.
- **Causes and fixes:**
  - The witnesses lost the records in their memory, and the primary restarted too, which left a gap for good (MEMB40).
  - A backfill never continued under steady writes (MEMB61).
  - A node that had missed a recovery was no absent voter, so the erased nodes were a quorum. The view now names its last process.
  - Two seeds also discarded durable epochs (MEMB63).
- **Still open:** just after a recovery, the primary acknowledges commits while the witnesses still copy what they lost. If its disk is
  destroyed then, the absent replica cannot take over. 5 of 800 seeds fail if the erasure follows at once, and none of 1,200 if it follows
  the backfill. The witnesses could withhold their acknowledgements until then; that has not been tried.
- **Test:** `RackScenarioTest.NodesThatMissedARecoveryReplaceTheirErasedPeers`, and one ordinary seed of eight.
  `tests/known_issues/test_simulated_faults.py` shows the remainder.
