# RES90: a wide write starves at its own home (fixed)

- **Found by:** `tessdb_sim --seed 1200017140` at e908df4b.
- **Symptom:** the write of all keys was refused for 10 s, about 70 times, while the load kept the log memory of its home's worker full.
- **Cause:** `WriteTurn` let the oldest write pass every worker but its home ([TEST12](TEST12.md)). The prepares of other old writes passed there, and kept it over the limit.
- **Fix:** the home gives a multi-partition write the same turn.
- **Test:** `WriteAdmissionTest`.
