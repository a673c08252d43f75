# MEMB211: a read error invalidates the arbitrator's tail (fixed)

- **Found by:** `tessdb_sim --seed 1100004093` at 3346ab73.
- **Symptom:** a cluster recovery, which discards the commits that are not durable, although the arbitrator's files had every acknowledged record.
- **Trigger:** the arbitrator, the only witness, crashes, and no view admits a later process. One of those cannot read its files, so it follows the
  primary, and archives records that the tail of the listed process has as uncommitted. Then it and the primary crash.
- **Cause:** `WitnessLog::restore_pieces` accepted a tail only if no archived piece ended after its base.
- **Fix:** it also accepts a tail that contains the (term, LSN) at which the pieces end. Two logs with one position are equal up to it, so the
  restored log ends exactly where the tail does.
- **Twin:** if such a follower's stream started after the tail's base, the records between the two were in no archive, and a replica that needed them could not
  take over. The restore now adds them from the tail, as a backfill would.
- **Tests:** `WitnessTailTest`, and the seed in `RandomRunTest`.
