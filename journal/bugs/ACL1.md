# ACL1, ACL3 and ACL6: a user executes, reads or aborts the transaction IDs of others

- **Found by:** the tester of access control (a model).
- **Symptom:** a user with one privilege took the IDs beside its own. It used them first, so that others' commits were acknowledged without an effect (ACL1),
  read their returned values (ACL3), or aborted them (ACL6).
- **Cause:** all users of a gateway thread shared one session, and nothing bound an ID to a user.
- **Fix:** a session's ID has a 13-bit hash of its user and nonce, in 7 bits of its generation and 6 of the nonce (`src/protocol/session_owner.h`). The node that
  receives a write, an outcome query or an acknowledgement checks it, and so does a gateway for `tessdb_outcome`. A gateway has a session for each user, also
  for the IDs that only the detail of 08007 shows. The roles `gateway` and `admin` may use every ID.
- **Rejected:** storing the owner with a session's first outcome, which leaves an unused ID open to others and changes the log; and taking all bits from
  the nonce, which makes collisions of sessions, and so lost writes, likely enough to matter.
- **Remainder:** the IDs of earlier libraries and gateways have no owner.
- **Cost:** two short hashes for each write of a role below `gateway`, 3 bytes for each archived session, 42 random bits in a nonce instead of 48, and up to 7 more characters in the text of an ID.
  A `write` user can no longer resolve another user's ID.
- **Tests:** `SessionOwnerTest`, `SessionTest`, `test_transaction_id_belongs_to_its_user`, and the three scripts.
