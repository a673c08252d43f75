# GEO2: a promotion repeats values of a smallserial

- **Found by:** the tester of sites (a model).
- **Symptom:** 300 values were taken after the protected epoch, and the promoted site issued some of them again. The
  manual promises 65,536.
- **Cause:** the margin of a 16-bit column is 128, and a promotion skips two margins.
- **Open.** The type has 32,767 values, so a skip that keeps the promise exhausts every such sequence at its first
  promotion. Waiting for protection instead would stop inserts after 128 values while the standby is lost. A larger
  margin only moves the limit. None of these was built.
- **Test:** the script of GEO2, which is expected to fail.
