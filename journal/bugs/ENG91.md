# ENG91: epoch offsets break programs that pack an epoch (open)

- **Found by:** the independent fault check, run by a developer (a model).
- **Symptom:** its recorder keeps an epoch's number in 40 bits. Its final queries fail, so it gives no verdict.
- **Cause:** since b7d9e88 (CHG4), a generation counts from an offset of up to 53 bits. Release 0.3.0 documents that it counts from 1.
- **Fix:** none yet. Either 512 offsets that are 10^9 apart, or none, which reopens that part of CHG4. The fix of ENG90 also
  depends on the offset.
- **Test:** `tests/known_issues/test_epoch_numbers.py`.
