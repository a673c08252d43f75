# MEMB247: a second crash of the arbitrator causes a cluster recovery (fixed)

- **Found by:** `tessdb_sim` on 2f0f4773, with 4500030993 and 4500046473 of about 47,000 seeds: `with crashes on running hosts: a cluster recovery has discarded commits`.
- **Symptom:** the arbitrator is the only witness of a group, and crashes on a running host. The group's only live replica loses power. The next arbitrator
  restores the log, and crashes before it learns the view that admits it. A cluster recovery then discards acknowledged commits, against P1.
- **Cause:** that view lists the second process in the witness sets. The third has every record, but `Witness::is_restored` requires a proof
  that names the listed process, and its own names the first. Only an admitted process wrote an idle marker.
- **Fix:** until its admission, each worker keeps an empty file in `/dev/shm` whose name has the process that it replaces. It removes the file before it acknowledges
  a record. If the file of the listed process exists, a log that covers the replaced process in every term covers the listed one too.
  The proof is not used while a declaration discards epochs.
- **Remainder:** that proof spanned one admission. See [RST7](RST7.md).
- **Test:** `ArbitratorLogScenarioTest.RackTakesOverAfterACrashOfAnArbitratorThatMissedItsAdmission` and `AdmittedArbitratorRemovesItsAdmissionMarker`.
