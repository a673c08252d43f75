# OPS240: `status --json` lacks the usage of the witness log (fixed)

- **Found by:** a tester (a model).
- **Symptom:** `witness_log` of an absent node is `null`. With `--metrics`, and in the text report, it has its values.
- **Cause:** the report derives the field from the witnesses' gauges, and `status_command.cpp` fetches no metrics for `--json` alone.
- **Fix:** it always fetches them.
- **Test:** `test_json_has_the_witness_log_of_an_absent_node`.
