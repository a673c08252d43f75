# CHK60, CHK63: the nodes evaluated a CHECK with an invented session

- **Found by:** a tester (a model), as a regression of [GW180](GW180.md)'s fix.
- **Symptom:** an import or a gateway of 0.5.0 was refused valid rows if a check used `clock_timestamp()`, `now()`, a session function or
  the time zone. `CHECK (expires > clock_timestamp())` accepted a row of 2020.
- **Cause:** the validator's context had the zero time, UTC, the host's time as the start of the transaction, and no session.
- **Fix:** a node refuses a row only if no session could have written it. It tries the zones, the last successful one first, and the
  host's clock with a tolerance of a minute. It skips a check that uses `now()` or a sequence, or that reaches a session function.
- **Cost:** a row that is invalid in every zone takes about 3,500 evaluations. The skipped checks hold only for SQL, as in 0.5.0.
- **Tests:** `test_import_assumes_no_session_for_a_check`.
- **Open:** `import --time-zone` does not restrict a check outside the schema to that zone, as in 0.5.0.
