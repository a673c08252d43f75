# USE8: JDBC cannot call a procedure with an OUT parameter

- **Found by:** the tester of applications (a model).
- **Symptom:** the call failed with 42883.
- **Cause:** parameters of type `void` were dropped, which is right only for functions.
- **Fix:** in `CALL`, one is a null argument.
- **Cost:** none.
- **Test:** `test_void_parameter_is_an_output_argument_of_a_procedure`.
