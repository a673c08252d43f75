# GW24: staged rows outlive a restart of their sequence

- **Found by:** the client tester (a model).
- **Symptom:** after the commit, the sequence issued the keys of those rows again.
- **Cause:** the replacement compared only the definitions.
- **Fix:** a new replacement fails with `kConflict` if the real table's sequences have a higher ID than the staged
  table. The log format and the replay are unchanged.
- **Twins:** a large `COPY`, and `DROP` with `CREATE`, meet the same check.
- **Cost:** none.
- **Test:** `test_restart_of_a_sequence_conflicts_with_staged_rows`, which fails with 0.3.0.
