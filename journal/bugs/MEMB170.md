# MEMB170: a declaration discards epochs within a generation

- **Found by:** the core tester (a model), in the fix of [OPS44](OPS44.md).
- **Symptoms,** after a rack that had served alone was declared stopped:
  - An import reported success with 87,024 of 150,000 rows, and a `COPY` committed partially.
  - A sequence repeated values, and one transaction read both histories.
  - A later restart recovered a discarded generation and lost 500 durable rows, or combined the disks of both histories.
  - A running gateway could not write, and the returning arbitrator aborted on its witness files.
  - `status` said that a declared node could take over.
- **Cause:** the generation continued, and only two places knew the discarded range. All other code, and every released library, recognizes a rollback by the generation.
- **Fix:** the declaration ends the generation. Its first view stops the service. The next one names the last epoch that a remaining partition has entered, and the partitions close it.
  Once a disk of every group restores that epoch, a cluster recovery starts from it and skips 100 generations or more. So the remaining nodes lose nothing.
  The range of epochs is gone.
- **Twins:** the kept epoch can have other commits on a declared node's disk. Until the generation ends, no node is admitted and a recovery uses only the disks of live nodes.
  Afterwards it ignores what the others have of earlier generations (`View::diverged_disks`).
  If a seal or a repaired disk makes the kept epoch unrestorable, a view raises it.
- **Cost:** such a declaration reloads all data from the disks, and needs a working disk in every online group. Open transactions fail as after any recovery.
- **Tests:** `tests/gateway/test_discarded_history.py` and `DeclarationTest.PowerLossDuringADeclarationRecoversOnlyTheRemainingHistory`. The tester's nine scripts pass, without their check that the generation is still 1.
- **Changed checks:** the monitor permits a recovery with survivors if it starts from the kept epoch, and three checks of declarations expect the new generation.
