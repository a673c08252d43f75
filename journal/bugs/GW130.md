# GW130: a statement fails with 54000 after a large range write

- **Found by:** the tester of clients and connectors (a model). It was never released.
- **Symptom:** after a `DELETE` of 150,000 rows, any statement of the transaction on another table exceeded the examined row count.
- **Cause:** later requests validated the write's row count with a range read, whose limit all partitions share.
- **Fix:** they repeat the write itself in their dry run.
- **Cost:** that dry run also evaluates the assignments.
- **Test:** `test_statement_on_another_table_follows_a_range_write_of_all_partitions`, which fails without the fix.
