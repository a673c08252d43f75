# OPS85: a stalled import that continues beside its repetition duplicates rows

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** over half of 300,000 rows with generated keys were stored twice, and both commands could exit with 0.
- **Cause:** only equal batch IDs kept the two commands apart, and their batches mostly differ.
- **Fix:** an import that continues a run first makes itself its durable owner, and then reads the records again. Each batch,
  and the deletion of the records, checks the owner.
- **Twins:** a batch of a killed command that commits late. Batches of the head now also check that the run still exists, once
  one of them is confirmed.
- **Cost:** one more read in the transaction of each batch.
- **Test:** `test_stalled_import_fails_while_another_continues_its_run`. It fails without the fix.
