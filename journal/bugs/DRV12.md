# DRV12: the WITH queries of a statement have no common memory limit

- **Found by:** the driver tester (a model).
- **Symptom:** 100 queries took 1,580 MiB.
- **Cause:** only each result had a limit.
- **Fix:** their sum is limited to 256 MiB. Only one query's join, grouping and sort exist at a time.
- **Twins:** see RES6.
- **Cost:** none.
- **Test:** `test_large_statement_is_refused[with_queries]`, which fails with 0.3.0.
