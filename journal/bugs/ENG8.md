# ENG8 = RES1: updates that add index entries bypass the memory limit

- **Found by:** the engine tester and the limits tester (models).
- **Symptom:** a node with a limit of 64 MiB reached over 300 MiB without a refusal.
- **Cause:** a write's growth counted only its rows.
- **Fix:** it includes the old and the new entry of each affected index, so prepares and remote reservations do too. The
  store reports the same sum when it applies the write.
- **Twins:** inserts omitted their entries too. RES2 and RES3.
- **Cost:** the primary encodes each changed entry once more. Tables without indexes are not affected.
- **Test:** `IndexGrowthTest.OnlyUpdatesThatAddEntriesFailAtTheLimit`. `TestDatabase` compares the predicted growth of
  each planned write with the real one, now with indexes.
