# GEO2: a promotion repeats values of a smallserial

- **Found by:** the tester of sites (a model).
- **Symptom:** 300 values were taken after the protected epoch, and the promoted site issued some of them again. The
  manual promises 65,536.
- **Cause:** the margin of a 16-bit column is 128, and a promotion skips two margins.
- **Open.** The type has 32,767 values, so a skip that keeps the promise exhausts every such sequence at its first
  promotion. Waiting for protection instead would stop inserts after 128 values while the standby is lost. A larger
  margin only moves the limit. None of these was built.
- **Why no fix exists:** the promoted site knows nothing of the values after the protected epoch. If the primary never
  waits for its standby, those can be all 32,767, so no value is safe. The manual now names the 256.
- **Twin, fixed:** a sequence of any type whose first reservation was not protected had no row, and started at 1 again.
  The reservation now takes the generation of the sequence's creation from its table ID, and skips as for a row of that
  generation if a promotion or a declaration has followed. So an unused sequence starts at 131,073 after a switchover.
  A row that only `setval` or a restore has written still has no generation.
- **Tests:** the script of GEO2, which is expected to fail, and
  `test_promotion_repeats_no_value_of_a_sequence_that_the_standby_has_not_seen_used`.
