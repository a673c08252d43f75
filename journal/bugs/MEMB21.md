# MEMB21: five pauses of one witness discard the absent replica's log

- **Found by:** the core tester (a model).
- **Symptom:** the group stayed offline after the death of its live node.
- **Cause:** each return after a gap started an archive, and above four the oldest was dropped.
- **Fix:** no count limits the archives. A backfill copies only the gaps, and joins the archives that it reaches.
- **Twins:** archives were also discarded when a backfill ended without reaching them; they now stay.
- **Cost:** none.
- **Test:** `WitnessLogScenarioTest.LogSurvivesManyPausesOfAWitnessDuringTheBackfill`.
