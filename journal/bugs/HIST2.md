# HIST2: an optimistic transaction misses a conflict across a cluster recovery

- **Found by:** the history tester (a model).
- **Symptom:** a transaction read an absent row after a truncation that was then lost, and overwrote the durable row.
- **Cause:** a read set names its table by ID, and an unrelated table got the lost ID.
- **Fix:** table IDs never repeat; see HIST1, also for the cost and the tests.
