# ENG70: a buffered insert commits a value of a sequence that has restarted

- **Found by:** the tester of the clients (a model).
- **Symptom:** after a truncation between a buffered insert and its commit, the table got the IDs 4, 1, 2, 3 and 4.
- **Cause:** any call generates the defaults of all buffered statements, but only the tables that were read were compared later.
- **Fix:** the transaction records the hidden table of each sequence that it uses, and conflicts if that was replaced.
- **Twins:** a single program generates its values again after a schema change, and GW24 covers the gateway.
- **Cost:** such a commit names its schema version, so an unrelated schema change costs it a round trip.
- **Test:** `OptimisticTest.ConflictsIfTheSequenceOfABufferedInsertHasRestarted`.
