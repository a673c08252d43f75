# MEMB121: an excluded disk and a full disk of the arbitrator cause about 100 views a second

- **Found by:** the tester of the fix of MEMB23 (a model).
- **Symptom:** in one group of three, views added and dropped the witness in turn, without an error. With two groups that each had a
  failed disk, and log limits of 2 MiB, no write became durable for 8 s. 0.3.0 passes the second case.
- **Causes:** `has_bad_witness_disk` cleared when the log was released. In the second case, the arbitrator could not store the logs, so each group became
  the witness of the other, and its node with the failed disk withheld its acknowledgements.
- **Fixes:** a witness without a log reports its bad disk for another `max_readmission_delay`. The script now has 6 views.
  A group whose replicas are all live takes only witnesses with working disks: part of a group if necessary, or none. Its ack set is safe without them.
- **Cost:** a repaired disk is avoided for `max_readmission_delay`.
- **Tests:** `WitnessLogOfThreeScenarioTest.ArbitratorWithAFullDiskIsNotChosenAgainAtOnce` and
  `OverlapScenarioTest.GroupsThatEachHaveAFailedDiskKeepCommitting`. Without its fix, the second has no durable epoch for 15 s. The tester's script of that case was not kept.
