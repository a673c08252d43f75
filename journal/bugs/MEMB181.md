# MEMB181: after a cluster recovery, an absent rack starts a copy although the witness has its log

- **Found by:** the core tester (a model). It is a remainder of MEMB8 and MEMB1.
- **Symptom:** all processes started after a power loss, and the serving rack died while the outdated one copied. That one could not take over, and a declaration lost every commit since
  its departure (3 of 3 runs).
- **Cause:** the outdated replica asked the witness before that had a stream or had backfilled. The answer was "absent", so the replica accepted a copy as one that no log can extend.
- **Fix:** a witness without predecessors says that it still collects its older records, and a replica accepts no copy meanwhile. It still reports that it cannot take over, so
  a recovery does not wait for a backfill whose primary has died.
- **Twins:** the same holds for the first witnesses after a crash of the replica, and for a witness that reads its files or joins them to its log.
- **Cost:** a replica that does need a copy starts it only after that backfill.
- **Test:** `AbsentNodeStartsNoCopyWhileTheWitnessesOfARecoveryBackfill`, which fails without the fix. The tester's script passed 3 of 3 runs.
