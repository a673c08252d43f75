# MEMB121: an excluded disk and a full disk of the arbitrator cause about 100 views a second

- **Found by:** the tester of the fix of MEMB23 (a model).
- **Symptom:** in one group of three, views added and dropped the witness in turn, without an error. With two groups that each had a
  failed disk, and log limits of 2 MiB, no write became durable for 8 s. 0.3.0 passes the second case.
- **Suspected cause:** `has_bad_witness_disk` clears when the log is released. In the second case, nodes with failed disks become
  witnesses of whole groups, and withhold their acknowledgements.
- **Fix:** a witness without a log reports its bad disk for another `max_readmission_delay`. The script now has 6 views.
- **Cost:** a repaired disk is avoided for that long.
- **Still open:** the second case, which has no test; no fix has been attempted.
- **Option:** give a whole group only witnesses that are another whole group with working disks. That would also end MEMB120, but
  bring back MEMB23 where no such group exists.
- **Test:** `WitnessLogOfThreeScenarioTest.ArbitratorWithAFullDiskIsNotChosenAgainAtOnce`.
