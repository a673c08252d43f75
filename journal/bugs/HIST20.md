# HIST20: a recovery brings back a unique key whose build has failed

- **Found by:** the tester of the core (a model).
- **Symptom:** after `CREATE UNIQUE INDEX` had failed with 23505 and a group had crashed, the key rejected inserts.
- **Cause:** the error was reported as soon as the drop had committed in memory.
- **Fix:** the builder waits until the drop is durable, and repeats it if it was lost. If that wait fails, the outcome is unknown.
- **Cost:** a failed build takes about three epochs longer.
- **Test:** `IndexBuilderTest.DropThatARecoveryDiscardsIsRepeated`.
