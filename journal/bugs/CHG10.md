# CHG10: running clients keep the old authority

- **Found by:** the tester of the charging service (a model).
- **Symptom:** after a change of the authority and a rolling restart, all calls failed.
- **Cause:** a client built its TLS context once.
- **Fix:** it reads `ca.crt` for each new TLS connection, and rebuilds the context if the content has changed.
- **Twins:** gateways and tools use the same code.
- **Cost:** one small file read for each TLS connection.
- **Test:** `test_running_client_trusts_a_new_authority`. It fails with 0.3.0.
