# MEMB184: a last replica that dies while it restores takes its group's durable commits with it

- **Found by:** the core tester (a model).
- **Symptom:** node 2 was absent during a `cluster stop`. Node 1 lost its disk after the view of the recovery, before it had restored. `status` then advised a backup, although the witnesses' files had every commit.
- **Cause:** after that view the files belong to an earlier generation, which only a backfill from a running primary could read.
- **First fix, since replaced:** in a second cluster recovery, a replica whose log ends before the last restart epoch asks for those records. A witness whose log has not started in the new generation supplies them,
  up to the record that closes that epoch. Those are valid in both generations. Files from before a declaration that skipped generations are not used.
- **Its limits:** writes stop until that recovery, which starts when node 1 runs with an empty disk or is declared stopped. A witness that missed a change of primary in the last epoch
  before the first recovery can hold another end of that epoch, and no primary is left to compare it with.
- **Three more cases:** the tester of this fix (a model) saw `status` advise a backup in three more cases. The causes are from reading the code only.
  - The arbitrator of two nodes restarts before the second recovery. Its empty tail of the new generation starts its log, so `Witness::send_piece_before_restart` refuses.
  - A witness with uncommitted records of a deposed primary answers first, even if the primary changed seconds before the stop. It reports its archive's end as `commit_lsn`, so the right log then fails the position check.
  - The restore follows a power loss instead of `cluster stop` (4 of 4 runs).
- **Failed attempt,** for the first case: a witness also supplied the earlier records if its started log was empty. The test still failed 3 of 4 runs, against 1 of 2
  without that change. In those runs node 2 was promoted and never served. The other two cases have had no attempt.
- **Fix:** witness files count for the watermark, and any absent replica reads an ended generation up to its restart epoch. See [witness_files.md](../witness_files.md).
- **Tests:** `AbsentNodeReplacesPeersThatAreErasedAsTheyRestore`, `WitnessFileScenarioTest`, `tessdb_sim --restore-loss` and
  `tests/fault/test_loss_during_restore.py`.
