# ACL14: audit records of nodes lack the user or the address

- **Found by:** the tester of access control (a model).
- **Symptom:** of 7 changes by the command line, no record had the address, and those that a node had forwarded named no user.
- **Cause:** the primary wrote the record of a schema change after the forwarding, and actors did not know a client's address.
- **Fix:** a message has the address of its client, also over a shared connection. The node that receives a schema change from a client writes the record.
- **Cost:** the address in each local message of a shared client connection.
- **Tests:** `test_audit_records_name_the_sql_user`, and the script.
