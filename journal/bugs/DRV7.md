# DRV7: generated index names are too long or collide

- **Found by:** the driver tester (a model).
- **Symptom:** SQL could not drop a generated name above 63 bytes, and two tables got the same name.
- **Cause:** two functions cut only the column list, and one of them ignored other tables and explicit names.
- **Fix:** `generate_object_name` follows PostgreSQL's rule. An existing longer name matches its first 63 bytes.
- **Twins:** the names of checks.
- **Cost:** none.
- **Test:** `test_generated_names_are_those_of_postgres` and
  `SchemaStatementsTest.DropsAnIndexWhoseNameExceedsAnIdentifier`, which fail without the fix.
