# DOC15: four faults of 0.2.0

- **Found by:** the developers (models), in release 0.2.0. A tester (a model) ran the attempts below.
- **Symptom:** `SELECT 1 NOT /* c */ IN (2, 3)` is a syntax error. The generated `ca.crt` expires in the same second as the
  first host certificate, after ten years, and the docs describe only the renewal of host certificates. In 0.2.0, a `COPY`
  of 30,000 rows with 30 columns and two unique keys also timed out, and `LIMIT 200` on an index of 2 KB rows in 48
  partitions exceeded the fetch limit.
- **Cause:** the authority had the lifetime of a host certificate. For the syntax error, read: the lookahead after `NOT` did
  not skip comments.
- **Fix:** a new authority is valid for 100 years, and `docs/manual/security.md` has the steps that replace an existing one. The syntax
  error occurs on c2b5e71, but no longer on 0ee5b11.
- **Not repeated:** the `COPY` into a table with one row took 3.4 and 4.6 s of its 10 s on four nodes of a busy machine
  (c2b5e71); it has no test, because that margin depends on the machine. The `LIMIT` query on 12,000 rows succeeds.
- **Cost:** none.
- **Test:** `CredentialsTest.AuthorityOutlastsRenewedHostCertificates`, whose Python predecessor failed without the fix,
  `test_authority_is_replaced_while_the_cluster_serves`, `test_comment_between_not_and_in` and
  `test_index_limit_on_wide_rows_in_48_partitions`.
