# MEMB220: the admission of a copy released the only log of a lagging disk (fixed)

- **Found by:** `tessdb_sim --seed 1400003440` at a2f3c287, as a gap in the witness files.
- **Symptom:** a node that lost power could not take over. The scripted form ends without service, although one node of the group and its witnesses survive, so it breaks P1.
- **Trigger:** a learner is admitted while the disk of a live peer lags behind the start of the learner's log, and that peer then loses its memory.
- **Cause:** the admission checked only that the primary's log extends the learner's disk, not the reverse. Each replica then took the base of its own log for an LSN that all disks have, so it also
  ended the backfill although another replica had the older records.
- **Fix:** `Primary::has_disk_gap`. The admission waits up to 10 epochs, and then keeps the witnesses like an excluded disk.
- **Twins:** a restored learner, and in a group of three a backup whose log starts after the learner's disk. The same predicate covers them.
- **A missed twin,** found by seed 881 on bc9b9d2c: in a group of two, the learner's disk could still lag, because the primary's memory had the difference. Both nodes crashed 1 ms after the admission,
  and the primary's restored log began later. The predicate now applies to groups of every size.
- **Rejected:** only waiting, because the admission is the cure for a last replica with a failing disk. Only keeping the witnesses, which adds a view to most small copies.
  Letting released witnesses keep their files for some epochs: an overflow of one absence would count for the next.
- **Test:** `AdmissionOfACopyKeepsTheWitnessesOfALaggingDisk`.

The second seed of this report is [MEMB221](MEMB221.md).
