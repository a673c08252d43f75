# GW61: a 54000 that depends on a stored row is not validated

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** an append to a full row failed in a savepoint. The transaction then read that row as empty, and committed.
- **Cause:** no limit error counted as a result.
- **Fix:** the limits on a row, a key and a concatenation count. An earlier step that now exceeds one yields 40001. The limits on a
  whole request still do not: like a lack of memory, they depend on the plan and the partitions.
- **Cost:** the gateway recognizes the three limits by their messages, which the test pins.
- **Test:** `test_size_of_a_stored_value_is_validated`.
