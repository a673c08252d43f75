# DISK50 = DISK60: an arbitrator aborts on a malformed file in shared memory

- **Found by:** the tester of the core fixes (a model), once.
- **Symptom:** a check of the record order in `LogBuffer::append` ended the arbitrator.
- **Cause:** `read_tail_mirror` trusted its file. Suspected trigger: a new data directory reused the inode of one whose arbitrator,
  a development build with another header, had been killed.
- **Fix:** it checks the records, and discards a malformed file.
- **Twins:** a well-formed file of another cluster is discarded by its cluster ID, like a witness file. The power tests
  left such files, because they erased them only after the unmount.
- **Cost:** none.
- **Test:** `ArbitratorLogScenarioTest.MalformedSharedMemoryIsDiscarded`.
