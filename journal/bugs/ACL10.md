# ACL10: INSERT needs more than its privilege

- **Found by:** the tester of access control (a model).
- **Symptom:** 42501 for a default with `nextval('name')`, and for a `SECURITY DEFINER` trigger that reads a table.
- **Cause:** both were part of the caller's plan, with its required grants.
- **Fix:** a default adds no grant. Such a trigger is called with its own rights ([PLP4](PLP4.md)).
- **Cost:** none.
- **Test:** `acl10_insert_privilege_is_not_sufficient.py`.
