# TXN22, KB16: a write passed a lock of FOR UPDATE, and its owner still committed

- **Found by:** the tester of transactions (a model).
- **Symptom:** the owner overwrote a debit with a balance that it had read on a second connection.
- **Cause:** the commit validated only the selected values, and nothing reported the loss of a lock.
- **Fix:** the request that leases a row also reads its stored version, and the commit requires that version. The commit also fails
  if a session of the same gateway has taken the row's lock. Neither failure lets the gateway repeat the block.
- **Rejected:** the version as a value of the `SELECT` itself. For a row that the transaction has inserted it is that of an absent
  row, which other inserts change. All columns instead, which would enlarge the replies of compiled calls.
- **Open:** locks still end after 1 s, and a statement of over 16 rows takes no lease. It reads its versions in one more request.
  Beyond 4,096 rows, and in the cases of [CHK23](CHK23.md), only the selected values are validated.
- **Cost:** one more operation in the commit for each locked row, and one request at the end of a block that only locks.
- **Tests:** `test_write_that_passes_a_row_lock_fails_its_holder` and `test_row_lock_that_another_block_has_taken_fails_its_holder`.
