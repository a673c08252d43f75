# CHK50: a lateral call runs for all rows although a later table selects one

- **Found by:** the tester of the fixes (a model). It is a regression of [CHK20](CHK20.md).
- **Symptom:** `account CROSS JOIN LATERAL charge(account.id) JOIN request ... WHERE request.id = 7` charged every account.
- **Cause:** every later source waited for the call, also one that supplies the key of the call's own table.
- **Fix:** a later source may precede the call if it has at most one row, or selects the rows of an earlier table that would otherwise be scanned.
- **Cost:** none.
- **Tests:** `chk50_*.py`, and three more joins in `test_calls_match_postgres`.
