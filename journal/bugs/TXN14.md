# TXN14: the library read the uncommitted rows of a staged table

- **Found by:** the tester of transactions (a model).
- **Symptom:** `tessdb scan` counted the rows of a `COPY` that later rolled back.
- **Cause:** a staged table was an ordinary table for everything but SQL.
- **Fix:** the client refuses programs and scans that name one, unless it stages tables itself.
- **Rejected:** a check of the role in the nodes, because `admin` outranks `gateway`.
- **Cost:** one comparison for each operation when a program is compiled. The library of 0.5.0 has no such check.
- **Test:** `test_commands_cannot_use_a_staged_table`.
