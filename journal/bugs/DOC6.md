# DOC6: commits that validate hot rows abort each other until their timeout

- **Found by:** the developers (models), who recorded it in `journal/sql_planner.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** sysbench's `oltp_read_write` with 128 clients on 16 gateways fails with 57014, `the deadline passed at
  partition 7 after 35 attempts`. With a timeout of 4 s, 14 of 16 sysbench processes failed, and the four nodes counted
  10,181 retries. The same clients on one gateway and the same three cores had no timeout and 537 retries.
- **Suspected cause:** each gateway admits four such commits at a time, and nothing limits their sum. The cause in the
  commit protocol is not known.
- **Status:** open. Shown by `test_validation_of_hot_rows_through_several_gateways` in
  `tests/known_issues/test_contention.py`, with a timeout of 3 s; it passes with one gateway. With 64 clients and the
  default timeout of 10 s, one run of 12 s had no timeout, and committed 211 transactions on 16 gateways against 559 on one.
- **Build:** the figures are from c2b5e71, on a busy machine.
