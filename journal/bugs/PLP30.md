# PLP30: a domain's constraints are skipped in functions

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** variables, results, fields and `%TYPE` arguments took values that their domain forbids, and results
  were not rounded.
- **Cause:** a declared type kept only the base type, and results lost its modifier.
- **Fix:** `SqlType::domain` stays with declared types, and `convert_to_declared_type` applies it. Compiled programs
  evaluate the checks in the cluster, so calls keep their single request. The first version also checked the nulls of
  a missing row against `NOT NULL`, which failed the charging example.
- **Cost:** a few operators for each assignment to a domain.
- **Test:** `test_domain_applies_wherever_it_is_declared`.
