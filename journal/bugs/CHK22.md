# CHK22: a back reference takes cubic time

- **Found by:** the tester of the fixes (a model).
- **Symptom:** `(.)\1` timed out on 6 KB.
- **Cause:** the automaton let a back reference accept any text.
- **Fix:** it is a copy of its group without the constraints, as in PostgreSQL.
- **Cost:** none.
- **Test:** `test_a_back_reference_matches_only_the_texts_of_its_group`.
