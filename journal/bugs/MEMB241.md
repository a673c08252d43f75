# MEMB241: a recovery ignored witness files that were ahead of the voter state (fixed)

- **Found by:** `tessdb_sim --seed 4100000791`, as two different views with one number.
- **Symptom:** after a declaration, the cluster recovered epoch 5 instead of 69, although the arbitrator's files had every record. The recovery also reused a view number.
- **Trigger:** a witness's disk is slow, so views are chosen on two other disks. The witness loses power before it has synced them, and those two disks are lost.
- **Causes:** a witness set all files of a partition aside if one piece named a later view than its own, and that view never arrived. A recovery skipped numbers only if the lost
  voters alone were a quorum, but the witness had completed that quorum in memory.
- **Fix:** a fenced replica may fetch such pieces if they are of its generation. They prove nothing about the end of the log. If two lost disks may have had the only copies of
  a view, the recovery skips 10,000 numbers, because the fetched records have the terms of those views.
- **Rejected:**
  - Serving only the pieces of known views. One piece can span many epochs, and the later ones can be durable too.
  - Delaying the witness's writes until its voter state is synced. A stalled voter file would then stop the durable epoch.
  - Requiring a declaration whenever such a view may exist. Every power loss that destroys a rack would then need the operator.
- **Test:** `PeersAreErasedWhileTheVoterStateOfTheWitnessLags`.
