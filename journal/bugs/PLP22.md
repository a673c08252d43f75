# PLP22: an enum becomes text

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** arrays of an enum and a `UNION` that starts with a literal sorted as text, and a variable took an
  invalid label.
- **Cause:** array types and common types lost the enum, and only casts checked labels.
- **Fix:** `SqlType::element_enum_type` keeps it in arrays, a common type prefers it, and every conversion but the
  assignment to a column, which has a check, tests the label.
- **Cost:** none.
- **Test:** `test_enum_keeps_its_order_and_labels`.
