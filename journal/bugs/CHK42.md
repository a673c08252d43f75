# CHK42: a function with a %TYPE parameter is not found by its domain

- **Found by:** a tester of the fixes (a model).
- **Symptom:** for a column of 0.5.0, `CREATE OR REPLACE FUNCTION f(domain)` got 0A000, and `DROP` got 42883.
- **Cause:** such a column does not record its domain, and the fix of [PLP38](PLP38.md) took that for no domain.
- **Fix:** `%TYPE` without a recorded domain matches every domain of its base type.
- **Cost:** an overload for a domain still replaces one for `%TYPE` of a plain column.
- **Test:** the script of CHK42.
