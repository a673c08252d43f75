# OPS7: a restored sequence repeats values

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after a power loss, a backup and a restore, 199 of 200 values repeated.
- **Cause:** the backup stored the last value without the margin that the next reservation would skip.
- **Fix:** it adds the margin if the sequence's generation is below that of the read.
- **Cost:** none. Backups of earlier releases still lack the margin.
- **Test:** `test_restored_sequence_skips_the_margin_of_a_recovery`. It fails with 0.3.0.
