# ACL17: a declaration brings a removed user back

- **Found by:** the tester of access control (a model).
- **Symptom:** a user was removed while a rack was cut off. After the other rack and the arbitrator were declared stopped, the user logged in, and nothing had mentioned users.
- **Cause:** every process that had the removal was declared stopped.
- **Fix:** no remaining process can know of the change, as for the commits that the declaration gives up. The command now says so before it asks for the confirmation.
- **Cost:** none.
- **Test:** `tests/reproductions/access/acl17_*`.
