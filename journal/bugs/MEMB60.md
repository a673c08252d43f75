# MEMB60: an absent replica cannot take over after overlapping faults

- **Found by:** the simulator, with `--takeover`: 48 of 3,000 seeds on 8b086cf.
- **Symptom:** after the peers of long absent nodes were erased, the cluster waited for a disk or for a quorum.
- **Causes and fixes:**
  - The witnesses lost the records in their memory, and the primary restarted too, which left a gap for good (MEMB40).
  - A backfill never continued under steady writes (MEMB61).
  - A node that had missed a recovery was no absent voter, so the erased nodes were a quorum. The view now names its last process.
  - Two seeds also discarded durable epochs (MEMB63).
  - After a recovery, or the loss of a whole witness set, the primary committed while the witnesses still copied what they had lost.
    It now waits for that copy (`Primary::awaits_backfill`).
  - That wait is one partition's, but a takeover needs all of them. So after a recovery that leaves a group with witnesses, the
    results of writes wait for the first durable epoch.
  - A backfill stopped while its witness had no stream, as during the promotion that needed it. A search now continues it.
  - Only primaries supplied a backfill, although after a recovery a backup can have older records. A search asks backups too.
- **Not built:** keeping the arbitrator in the ack set until its successors have backfilled. It is already a former witness until then,
  and its acknowledgements would add no copy of the older records.
- **Failed attempt:** the wait lasted until each witness had asked the primary in vain. It stalled commits for the copy from the former witnesses' files too, which
  two scenarios showed. It now ends when the witness's log starts no later than the primary's.
- **Limit:** records that a power loss has left on one disk are lost with that disk until the copy ends. No write is acknowledged in that time.
- **Cost:** with an absent replica, the first write after a recovery waits for a copy of up to 40 MiB for each partition, and for one durable epoch.
- **Test:** `WitnessLogScenarioTest.AbsentNodeTakesOverFromTheFirstCommitAfterARecovery`,
  `tests/fault/test_simulated_takeover.py`, `RackScenarioTest.NodesThatMissedARecoveryReplaceTheirErasedPeers`, and one ordinary seed of eight, which no longer waits for a backfill.

| `tessdb_sim --takeover --seed 1` | Failed seeds |
|---|---|
| Before the last four fixes | 5 of 800 |
| With the two waits after a recovery | 3 of 800 |
| Also with the wait after a lost witness set, and backups as sources | 1 of 800 |
| With all fixes | 0 of 1,600 |
