# MEMB176: the declared arbitrator aborts at every start while a declaration is incomplete

- **Found by:** the tester of the fix of [MEMB170](MEMB170.md) (a model). It is a remainder of that bug.
- **Symptom:** a remaining node died between the first view of a declaration and its recovery, and the declared rack returned with its
  directories, as `status` advised. The arbitrator failed a check in `log_buffer.cpp`, and the cluster did not serve.
- **Cause:** until the generation ends, its witness files of the discarded history counted as current.
- **Fix:** in a view that discards epochs, a declared arbitrator deletes the logs that the view does not list. It is admitted only after it has read its files in such a view.
- **Twins:** a declared data node deletes its witness logs likewise. It is not promoted meanwhile, a recovery from a remaining peer does not wait for it, and `status` says that it cannot take over.
- **Failed attempt:** excluding every node that is not live. The remaining rack can itself be the absent one, and it then lost every commit in
  `RackTakesOverFromTheLogThatTheArbitratorClosedAtItsExit`. The view now lists the excluded processes, and the recovery uses that list too.
- **Cost:** if the remaining node never returns, its group needs a backup, because no disk has the kept history.
- **Test:** `test_declared_arbitrator_returns_during_a_declaration`, which fails without the fix. In 18 more runs, a remaining node restarted 0 to 30 ms after the first view,
  with and without the declared rack. Each ended with exactly the rows of the kept history.
- **Loss that the list also fixes,** found by the tester of the operator's tools (a model): the recovery ignored the disk of a remaining node that was not live, and returned to epoch 0.0
  (`test_declaration_recovers_the_disk_of_a_node_that_left_after_the_arbitrator`, which fails without it).
