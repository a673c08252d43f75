# API4: repeated schema changes starve calls of several requests

- **Found by:** the library tester (a model).
- **Symptom:** beside 60 truncations a second, a client at 30 ms could not insert a row with a sequence value. Optimistic transactions and scans timed out too.
- **Cause:** a worker delays schema changes by the age of a stale request, but each restart of such a call sent new requests of age 0.
- **Fix:** a call that restarts sends an empty read with its own age and the schema version 0. One worker refuses it and delays the next change, which needs every worker.
  That needs no new message, and works with nodes of 0.5.0.
- **Other options:** a delay that the server doubles by itself would hold back every change under any steady load. An age in each request would have changed the scan protocol.
- **Cost:** one small request for a restart after 10 ms or more.
- **Test:** `RepeatedSchemaChangeScenarioTest`. The gateway restarted its statements likewise: `tests/gateway/test_repeated_schema_changes.py`.
