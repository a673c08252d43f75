# TEST6: partition tests allow any outage of the winning side

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a refusal or a failover could take 120 s, and any number of the winning side's requests could fail.
- **Fix:** the partition tests of the library and of SQL require both within 3 s. The load may have no error, and SQL no 57P03,
  unless the split leaves their side without a quorum.
- **Figures:** on a busy machine, the longest refusal took 1.3 s, and the longest failover 0.6 s.
- **Cost:** none.
- **Test:** `test_partition_breaks_no_guarantee`, `test_twelve_nodes_rejoin_after_a_split_and_serve_alone` and `test_partition`.
