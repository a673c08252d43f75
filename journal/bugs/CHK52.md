# CHK52: `UPDATE ... FROM` repeats a lateral call for each target row

- **Found by:** the tester of the fixes (a model). Release 0.5.0 has it too.
- **Symptom:** `UPDATE ... FROM account, LATERAL charge(...)` charges each account once for each row of the target.
- **Cause:** a volatile lateral call followed every source that is written before it, and the target counts as the first. `FROM invoice, account, LATERAL charge(...)` had the same fault.
- **Fix:** an earlier source precedes the call only if conditions connect it to the call's arguments. Any other would only repeat the calls.
- **Rejected:** treating the target as the last source. `WHERE invoice.account_id = account.id` would then charge accounts without an invoice.
- **Found by the generated test:** the calls ran although a table of which constants select one row had none. Such a table now precedes
  the call, and a later table without a key is read first, so an empty one prevents all calls.
- **Limit of the comparison:** PostgreSQL's own calls depend on its plan, so the test bounds them by three plans.
- **Cost:** none.
- **Tests:** `test_random_joins_make_the_lateral_calls_of_postgres`, `chk52_*.py`.
