# PLP10: a stored literal changes with the time zone of the session

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** a view, a generated column, a default, a check and a partial index that were defined in Berlin with
  `'2024-02-01'` changed for a session in UTC.
- **Cause:** the definitions are stored as text, and were parsed in the zone of each use.
- **Fix:** `CREATE` translates the text with a `DefinitionRecord`, and replaces each time literal by its value with an
  offset. Definitions that 0.5.0 stored keep their text.
- **Also considered:** storing the zone, which needs several formats, and which gateways of 0.5.0 would ignore.
- **Cost:** none.
- **Test:** `test_time_literals_keep_the_zone_of_their_definition`.
