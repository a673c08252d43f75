# ACL7: a cascade gives triggers all privileges

- **Found by:** the tester of privileges (a model).
- **Symptom:** an `AFTER` trigger that `ON DELETE CASCADE` fired wrote a table on which the user had no privilege.
- **Cause:** one flag stood for the rights of a constraint and of a definer, and stayed set for everything below the
  cascade.
- **Fix:** `RoutineRunner::choose_rights` tells them apart. As in PostgreSQL 15, an `AFTER` trigger of a cascade has
  the rights of the causing statement, and a `BEFORE` trigger those of the table's owner.
- **Cost:** none.
- **Test:** `test_trigger_of_a_cascade_has_the_rights_of_the_user`.
