# ACL2, ACL4 and ACL8: `INSERT` permits more than insertions

- **Found by:** the tester of access control (a model).
- **Symptom:** through the library, a user with only `INSERT` derived stored values from the errors of duplicate inserts (ACL2), had generated columns
  returned (ACL8), and erased the row of a sequence (ACL4).
- **Cause:** the nodes required `SELECT` only for an insertion's conditions, and accepted any operation on a table's sequences with `INSERT`.
- **Fix:** `required_grants.cpp` visits every expression of an operation. One that reads the row, its version or its existence needs `SELECT`, as do returned
  columns and versions. The hidden table of sequences follows the same rule, and nobody has grants on it. The exceptions are a read, and the exact programs
  with which libraries reserve values and advance a sequence.
- **Twins:** a reservation's parameters could lower a sequence, exhaust it in one call, or disable its recovery margin by a false generation. They are checked.
- **Remainder:** a hand-written reservation can still claim that a value is durable too early. Values can then repeat only if a power loss undoes more than the margin, or the first reservation of the sequence.
- **Cost:** none for the roles. The grants of a program are derived once.
- **Tests:** `RequiredGrantsTest`, and `GrantCheckerTest`, which tries each kind of operation with each set of privileges. For SQL,
  `test_single_privileges_permit_what_they_do_in_postgres` compares with PostgreSQL.
