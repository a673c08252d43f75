# PLP31: DROP ignores dependent objects

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** dropping a view's table or function, a default's sequence, a column's domain or the enum of an added
  check succeeded.
- **Cause:** no dependencies were recorded.
- **Fix:** `add_dependent_objects` translates the stored definitions and notes what they use, so it also covers those
  of 0.5.0. `CASCADE` drops views, routines, types and triggers, and gets 0A000 for a column or a constraint. Only a
  column of a new table records its domain.
- **Cost:** each `DROP` translates all definitions.
- **Test:** `test_drop_finds_dependent_objects`.
