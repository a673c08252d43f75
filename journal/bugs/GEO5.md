# GEO5: a promotion repeats values after a switchover

- **Found by:** the tester of sites (a model).
- **Symptom:** the first 10 values after a switchover were issued again after a promotion.
- **Cause:** the lost reservation had skipped the margin, and the promoted site skipped the same one.
- **Fix:** the reservation of protocol 6 skips one margin for each leap of 100 generations since the stored one, and
  one more for a recovery that the standby has not seen. Nodes accept both encodings from a user with `INSERT`.
- **Also considered:** waiting until the skip is protected, which would stop inserts while the standby is lost. See
  [GEO2](GEO2.md) for a sequence whose first reservation was never protected.
- **Cost:** a switchover leaves a gap of 131,072 values instead of 65,536.
- **Test:** the script of GEO5.
