# PLP33: import accepts a check in any zone

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `import --time-zone UTC` stored a row that violates a check in UTC.
- **Cause:** a row was accepted if any zone permits it, because an export does not tell the zones of its writers.
- **Fix:** with `--time-zone`, the checks apply in that zone only. Each row of a batch has its own offsets as
  parameters.
- **Cost:** none.
- **Test:** `test_checks_apply_in_the_given_time_zone`.
