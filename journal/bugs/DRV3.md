# DRV3: a prepared timestamp literal changes with SET TIME ZONE

- **Found by:** the driver tester (a model).
- **Symptom:** a prepared `DELETE` removed 12, 17 and 17 rows instead of 12 each time.
- **Cause:** leaving UTC rebuilds the plan, which parsed the literals in the new zone.
- **Fix:** the statement keeps the zone and the time of its Parse. As in PostgreSQL, only a change of its tables
  replaces them.
- **Twins:** fallback plans, evicted plans and the literals `'now'` and `'today'` use the same context.
- **Cost:** none.
- **Test:** `test_prepared_literal_keeps_the_time_zone_of_its_parse`, which fails with 0.3.0.
