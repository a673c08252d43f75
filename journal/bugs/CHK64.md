# CHK64: a `STABLE` function in a suspended portal saw later writes (fixed)

- **Found by:** a tester of recent fixes (a model), as a regression of [USE19](USE19.md).
- **Symptom:** `SELECT log_id(v) + get_total() FROM t`, fetched in two parts with an `UPDATE` between them, returned 7, 308, 309 instead of 7, 8, 9.
- **Cause:** a suspended query postpones each whole output value that has an effect, and so the `STABLE` calls in it.
- **Fix:** a query is not suspended if such a value calls a non-volatile function that can reach a table.
- **Rejected:** computing those calls in advance. Their arguments may depend on the volatile call, and a `CASE` may not reach them.
- **Cost:** USE19 is open again for this shape: it makes all calls at its first Execute, as in 0.5.0 (`test_named_portal_postpones_a_call_beside_a_stable_read`, expected to fail).
- **Test:** `test_stable_call_beside_a_volatile_one_sees_the_rows_at_the_bind`.
