# PLP28: sequence statements have no effect

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `setval` did not lower a sequence, `AS smallint` returned 32768, and a `SELECT` of a sequence had no
  row.
- **Cause:** the only write was an advance, and the bounds were not stored.
- **Fix:** `setval` assigns the counter and clears the durable value when it lowers it. The reservation of protocol 6
  ignores a client's durable value above the counter. New sequences store their bounds, and access to a sequence as a
  table gets 0A000. `RESTART IDENTITY` of an added identity belongs to USE4.
- **Also considered:** lowering by a new sequence ID, which would abort the transaction that calls `setval`, and is
  not atomic with the advance.
- **Cost:** a client that was idle from before a lowering until the counter has passed its old value again can
  overstate the durable value once, by at most one margin.
- **Test:** `test_sequence_functions_share_one_position`.
