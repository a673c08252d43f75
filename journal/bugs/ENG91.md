# ENG91: epoch offsets break programs that pack an epoch

- **Found by:** the independent fault check, run by a developer (a model).
- **Symptom:** its recorder keeps an epoch's number in 40 bits. Its final queries failed, so it gave no verdict.
- **Cause:** since b7d9e88 (CHG4), a generation counted from an offset of up to 53 bits. In 0.3.0 it counts from 1.
- **Fix:** 1,024 offsets that are 10^9 apart, so numbers stay below 2^40.
- **Rejected:** no offset. A restored cluster would call the epochs of its source `durable` again, and the fix of ENG90 could not
  recognize the generations of earlier releases.
- **Cost:** one restored cluster in 1,024, instead of 65,536, does not recognize the epochs of its source. A program that keeps the
  number in 32 bits, instead of the 64 of its type, still needs the upgrade step.
- **Test:** `ForeignEpochTest.NumbersOfEveryClusterFitIn40Bits`.
