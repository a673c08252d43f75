# PLP40: a view's subquery is null in a second branch

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `CASE WHEN is_roaming THEN 2 * price ELSE price END` was null if `price` was a subquery or a function
  of a view.
- **Cause:** the compiler reused the result of a call that it had compiled under the guard of the first branch.
- **Fix:** `bind_branch` forgets the calls of a branch at its end. A pure call is compiled again, and a volatile one
  takes the general path.
- **Cost:** one more operation for each branch that repeats a call.
- **Test:** `test_each_branch_has_the_value_of_a_repeated_call`, and the view of `routine_generator.py`.
