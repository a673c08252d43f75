# TEST6: partition tests allow any outage of the winning side

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a refusal or a failover could take 120 s, and any number of the winning side's requests could fail.
- **Fix:** the partition tests of the library and of SQL require both within 3 s. The load may have no error, and SQL no 57P03,
  unless the split leaves their side without a quorum.
- **Figures:** on a busy machine, the longest refusal took 1.3 s, and the longest failover 0.6 s.
- **One failure:** the test with 24 nodes failed in 1 of 11 runs, on an `-O1` build at a load average of 70 on 32 cores. After the
  heal, the leader was silent for about 2 s, the winning side lost its evidence of a quorum, and 710 requests failed. The
  suspected cause is CPU starvation: in the first 2 s after such a heal, the 25 control threads need 6 s of CPU time, also on 8b086cf.
- **Cost:** none.
- **Test:** `test_partition_breaks_no_guarantee`, `test_twelve_nodes_rejoin_after_a_split_and_serve_alone` and `test_partition`.
