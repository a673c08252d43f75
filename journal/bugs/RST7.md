# RST7, LIN3: a crash loop of the arbitrator caused a cluster recovery (fixed)

- **Found by:** the testers of restarts and of consistency (models). It was the known remainder of [MEMB247](MEMB247.md).
- **Symptom:** two successive processes of the only witness were killed before they learned of their admission, and a recovery discarded 94 to 2,286 commits.
- **Cause:** the proof of a complete log followed one admission marker, and accepted only a log end from the files.
- **Fix:** `list_sufficient_coverages` follows the markers back through any number of processes, and each kind of proof counts at each step: a log end, an idle marker or an exit record.
  A marker now has the term of each group, because a log that was restored from the primary covers only that term. Such a log is also mirrored, since a view may rely on it before the disk has it.
- **Twin, found by the new test:** the voter state named one crashed process whose votes were complete. If a process crashed between its vote for its own admission and learning of it, its successor kept the name of the earlier one,
  and the cluster waited for the absent rack. The state now lists all of them.
- **Cost:** an unadmitted arbitrator rewrites a small file in each view.
- **Tests:** `SeveralProcessesMissTheirAdmissions`, `SuccessorOfAnIdleProcessMissesItsAdmission` and `ProcessThatFollowedThePrimaryMissesItsAdmission`.
