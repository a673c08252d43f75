# PLP13: nextval of an identity ignores START

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `nextval` returned 2 after the ID 1000, and `setval(5000)` continued at 6000.
- **Cause:** the cluster counts from 1. Defaults, `nextval`, `setval`, `COPY` and `import` each had their own idea of
  the counter's relation to the values.
- **Fix:** `SequenceMapping` is the one mapping. A value of `setval` between two steps of `INCREMENT` is rounded up,
  which leaves a gap.
- **Cost:** none.
- **Test:** `test_sequence_functions_share_one_position`, `test_copy_advances_an_identity_with_a_start`.
