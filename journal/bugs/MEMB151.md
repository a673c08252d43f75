# MEMB151: two documented procedures destroy the log of an absent replica

- **Found by:** the tester of the tools (a model).
- **Symptom:** after "Replacing the arbitrator" of the runbook, or an upgrade from 0.2.0 or 0.3.0, a node that was absent throughout could not take over.
- **Causes:** the runbook allowed a power-off of the arbitrator while it had the only copy of the older records. The earlier releases delete their witness logs at
  `cluster stop` (MEMB8).
- **Fix:** the procedures. The arbitrator gets SIGTERM, and its disk is kept until `status` shows that each absent node can take over. Absent nodes rejoin before an upgrade.
- **No fix in the servers:** in both cases the only copy is gone before a process of this release can act. Erasing the arbitrator during the backfill still loses the log.
  [witness_files.md](../witness_files.md#no-fix-for-an-erased-arbitrator) has the proof, and the guarantees state it as a limit of P1.
- **Remainder:** after an upgrade without that step, `status` shows "not known" for the absent node until it runs, because no process knows where its disk ends.
- **Test:** `test_replacement_of_the_arbitrator_keeps_its_witness_log` follows the new steps. It also passes with the earlier servers.
- **Test of the limit:** `test_status_shows_that_an_erased_arbitrator_had_the_only_log`.
