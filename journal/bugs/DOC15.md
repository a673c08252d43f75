# DOC15: four faults of 0.2.0

- **Found by:** the developers (models), in release 0.2.0. A tester (a model) ran the attempts below.
- **Symptom:** `SELECT 1 NOT /* c */ IN (2, 3)` is a syntax error. The generated `ca.crt` expires in the same second as the
  first host certificate, after ten years, and the docs describe only the renewal of host certificates. In 0.2.0, a `COPY`
  of 30,000 rows with 30 columns and two unique keys also timed out, and `LIMIT 200` on an index of 2 KB rows in 48
  partitions exceeded the fetch limit.
- **Suspected cause:** the parser's lookahead after `NOT` does not skip comments. The authority and the host certificates
  have the same lifetime.
- **Status:** open. The first two are shown by `test_comment_between_not_and_in` in
  `tests/known_issues/test_statement_limits.py` and by `tests/known_issues/test_certificate_authority.py`. In one run on two
  nodes, `tessdb status` reported service after each step of this replacement: put both authorities in `ca.crt`, replace the
  host certificate, remove the old authority. The other two did not repeat. The `COPY` into a table with one row took 3.4
  and 4.6 s of its 10 s on four otherwise idle nodes; it has no test, because that margin depends on the machine. The
  `LIMIT` query on 12,000 rows succeeds (`test_index_limit_on_wide_rows_in_48_partitions`).
- **Partial fix:** the syntax error occurs on c2b5e71, but not on a build at 0ee5b11, so its test is not marked. The
  authority still expires with the first host certificates.
- **Build:** the figures are from c2b5e71, on a busy machine.
