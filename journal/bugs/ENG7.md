# ENG7 = RES9: decimal arithmetic within the step limit stalls a worker

- **Found by:** the engine tester and the limits tester (models).
- **Symptom:** one read blocked other writes for 6 to 10 s.
- **Cause:** decimal operators cost one step for each 16 bytes, but their time is quadratic and has a large constant.
- **Fix:** `count_operator_steps` charges them by measured times (-O2, steps of 40 ns): 6 to 19 steps for short
  decimals, and 1,700 for 1,980 digits. Scans, checks and index predicates use the same evaluator.
- **Twins:** casts, above all of bytes to text; comparisons of addresses; the validation of assigned text; a zero with a
  large exponent; and index predicates, which writes, ranges and index builds now pay for.
- **Later twin:** a stored row whose predicates exceed the limit could not be erased. An erasure now pays at most three quarters
  of it (`IndexGrowthTest.ErasesARowWhosePredicateExceedsTheStepLimit`).
- **Cost:** a transaction reaches the step limit after about a million additions or 450,000 divisions of short decimals
  in one partition.
- **Test:** `WorkLimitsTest.ChargesDecimalArithmeticByItsTime` and `ChargesIndexPredicatesToTheWrite`.
