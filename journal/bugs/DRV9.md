# DRV9: above 32,768 expired contacts, Kamailio's timer never deletes one again

- **Found by:** the driver tester (a model).
- **Symptom:** each run of the timer failed with 54000.
- **Cause:** it sends one `DELETE`, and a transaction has at most 32,768 rows.
- **Fix:** the documented configuration adds a timer route that deletes 10,000 contacts at a time, until the package's
  statement fits again.
- **Still open:** that statement itself still fails. It needs an atomic range write in the cluster, which was not
  attempted. Splitting it in the gateway would break atomicity, and a staged copy conflicts with every registration.
- **Cost:** one query every 5 s.
- **Test:** `test_kamailio_deletes_a_backlog_of_expired_contacts`, which fails with the previous configuration.
  `test_one_statement_deletes_a_backlog_of_expired_contacts` is expected to fail.
