# USE3: a dump loses a partial unique index of an enum

- **Found by:** the tester of applications (a model).
- **Symptom:** the cast in `WHERE state = 'active'::public.line_state` was refused, and duplicates were accepted.
- **Cause:** the predicate was translated without the user's types.
- **Fix:** `translate_condition` has the schema.
- **Cost:** none.
- **Test:** `test_partial_unique_index_names_an_enum`.
