# ENG72: the read set of an optimistic transaction grows quadratically

- **Found by:** the tester of the clients (a model).
- **Symptom:** after 2,000 buffered inserts, the 210th read by unique key exceeded the request size.
- **Cause:** each evaluation appended the reads of all buffered statements again.
- **Fix:** equal entries are stored once. The twin of ENG11 omits most of them altogether.
- **Cost:** a set of the entries in the client.
- **Test:** `OptimisticTest.RepeatedReadsDoNotGrowTheReadSet`.
