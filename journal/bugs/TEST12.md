# TEST12: the write of all keys is repeated without load

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** the starvation of a wide write passed. With one attempt under load, it failed in 1 of about 5,000 seeds.
- **Cause:** the load kept the log memory of some worker full in every epoch, and the write needed all workers to accept writes at once.
- **Fix:** the check makes one attempt, under load. A prepare or handoff that is 500 ms old passes a refusal for the log backlog (`WriteTurn`), if it is older than
  the last one that did, or that one's epoch is durable. So the oldest write passes everywhere, and its home refuses it no more often than any other.
- **Twins:** the same holds for the refusal of overloaded disks. A large write waited for ever while small ones kept a quarter of the log memory in use;
  one now starts after 500 ms, if the previous one is durable. A stop, a silent group and an old durable epoch still refuse every write.
- **Cost:** a worker's log can exceed its limit by a few such writes.
- **Test:** `LogMemoryScenarioTest.WriteOfAllKeysCommitsWhileTheLoadKeepsTheMemoryFull`.
