# PLP38: an overload for a domain replaces another

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `CREATE OR REPLACE FUNCTION f(imsi)` replaced `f(msisdn)`.
- **Cause:** the name in the catalog has the base types.
- **Fix:** such an overload gets 0A000, and `DROP FUNCTION` compares the domains.
- **Also considered:** real overloads, which need each expression's domain and new names for stored functions.
- **Cost:** none.
- **Test:** `test_overload_for_another_domain_replaces_nothing`.
