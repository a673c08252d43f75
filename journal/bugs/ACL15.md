# ACL15: a privilege applies to a later object of the same name

- **Found by:** the tester of access control (a model).
- **Symptom:** a user read a new table with a dropped table's name, and ran a later `SECURITY DEFINER` overload of a granted function.
- **Cause:** privileges are stored by name.
- **Fix:** `DROP` and `tessdb table drop` remove the privileges on every object that has gone. Before a gateway creates an overload, it replaces each privilege on the
  name by privileges on the existing signatures. That also covers the privileges that 0.5.0 stored.
- **Remainder:** the users are not part of the catalog, so the removal is a second step. An interruption between the two, or the library's `drop_table`, leaves the privilege.
- **Rejected:** an object ID in each privilege. Gateways of 0.5.0 could not read the users, and an export would not fit a restored cluster.
- **Cost:** two more reads of the catalog for each `DROP`. A gateway of 0.5.0 does not honor a privilege on a signature.
- **Tests:** `test_privileges_end_with_their_object`, `test_privilege_does_not_cover_a_later_overload`, and the script.
