# RES3: one transaction's unique key entries exceed the memory limit

- **Found by:** the limits tester (a model).
- **Symptom:** one `INSERT` took a node with a limit of 48 MiB to 76 MiB.
- **Cause:** a reservation counted only from the worker's next poll, so all partitions that prepared in one poll got the
  same free memory.
- **Fix:** a prepare takes its reservation from the remaining growth at once, and its resolution returns it.
- **Cost:** two additions for each prepare.
- **Test:** `PrepareMemoryTest`.
