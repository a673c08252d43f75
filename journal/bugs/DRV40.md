# DRV40: a range write with a unique key fails below its stated limit

- **Found by:** the tester of the SQL fixes (a model).
- **Symptom:** the docs of DRV9's fix promised 3 million contacts for 24 workers, but 1.95 million failed with 54000, and 600,000 on nodes with 512 MiB.
- **Cause:** the home routes the unique key changes of all partitions, within a limit that follows its memory. The SQL pages omitted it.
- **Fix:** they state it. The limit stays, because it keeps one request from filling a node. For a larger backlog, the documented
  configuration of Kamailio has its route that deletes in batches again.
- **Cost:** one query every 5 s with that route.
- **Test:** `test_changed_unique_keys_have_the_documented_limit` checks both sides of the limit, and that batches work. The fix changed
  only documents, so it passes without it. `test_kamailio` runs the route.
