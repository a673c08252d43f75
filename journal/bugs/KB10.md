# KB10: FreeRADIUS's packaged site acknowledged records that were not stored (fixed in the example)

- **Found by:** a review of the documented limits (a model).
- **Symptom:** at the memory limit, a `Start` got its response and no row, although the example policy was installed.
- **Cause:** the `sql` module takes any error of PostgreSQL's protocol for a reason to try its next query, and ends with `noop`. The policy applied only after an edit of the site.
- **Fix:** the policy file also defines `-sql.accounting`, which FreeRADIUS runs in place of the packaged site's call. `sql.accounting` did not override that call.
- **Why the file is still needed:** the gateway reports the error as PostgreSQL does, and the module fails only if the connection ends without a reply. Closing it for that application was not built:
  the module repeats the statement on a new connection, so the second statement of a `sqlippool` transaction would commit by itself.
- **Cost:** none.
- **Test:** the script of KB10.
