# CHG7: a failed user change undoes a later one

- **Found by:** the tester of the charging service (a model).
- **Symptom:** after a split healed, a revoked admin password worked again.
- **Cause:** two leaders gave their changes the same version.
- **Fix:** a version starts with the generation and the view number. The text format is unchanged, and plain counters of
  earlier releases sort first.
- **Twins:** a change repeats its read round after a view change. A change that alters nothing also gets a new version.
- **Cost:** none.
- **Test:** `test_failed_change_does_not_undo_a_later_one`. It fails with 0.3.0.
