# PLP1: a failed call commits its debit

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** a function had the same cast of a stored value in two branches. The call failed with 22P02 after its
  commit, so each retry debited again.
- **Cause:** `ProgramBuilder` kept a list of checked expressions and compared their structure. A check under one guard
  made an equal expression infallible under every other guard.
- **Fix:** the proof is a flag of the checked node, `SqlExpression::is_checked`. That node reaches later code only
  through variables of its own branch. An equal expression elsewhere is a new node, and gets its own check.
- **Also considered:** storing the guard with each entry. Guards are shortened and widened, so a test of implication
  would lose proofs of merged variables, and calls would leave their single request.
- **Cost:** a repeated fallible expression has one check for each occurrence.
- **Test:** `test_an_error_in_a_second_branch_precedes_the_commit`, and the fallible values of `routine_generator.py`.
