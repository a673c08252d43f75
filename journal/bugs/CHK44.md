# CHK44: the violation of an added check lost PostgreSQL's message

- **Found by:** the tester of the fixes (a model). It was a regression of the fix of [GW180](GW180.md).
- **Symptom:** the message, also in `SQLERRM`, was "operation 0 on 'account': the row violates check 'positive'".
- **Cause:** the nodes now evaluate the check, and the gateway passed their message on.
- **Fix:** the gateway translates that message, also for the checks of `CREATE TABLE`.
- **Cost:** none.
- **Test:** `test_check_of_the_nodes_has_the_message_of_postgres`.
