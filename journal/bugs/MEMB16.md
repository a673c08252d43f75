# MEMB16: a large record restarts a seal forever

- **Found by:** the membership tester (a model).
- **Symptom:** on links of 1 Gbit/s, a group with a record of 23 MB stayed in `sealing`, and all writes stopped.
- **Cause:** the holder repeated its request every 50 ms, discarded the copy after 200 ms, and ignored the late answers.
- **Fix:** `SealCopier` accepts a piece from any witness, however late. It asks a witness again only after that has answered a
  later, small request on the same link. It starts again only if the source of an uncommitted end is silent.
- **Twins:** `SealExtender` now doubles its retry interval. The holder ignores a returning replica's repeated request while over 1
  MiB is queued for it.
- **Cost:** one more round trip for each seal.
- **Test:** `OfflineGroupTest.HolderWaitsForASlowPieceWithoutRepeatingItsRequest` failed before the fix.
