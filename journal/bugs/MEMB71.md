# MEMB71: the return of an offline group drops the log of its earlier replica

- **Found by:** the core tester (a model).
- **Symptom:** the witnesses of an offline group crashed in turn. After the group's return, its earlier replica could not take over.
- **Cause:** those witnesses never wrote their newest records, and the returning replica kept none of its replay.
- **Fix:** a witness that stops following writes all records, and every restore beside an absent replica keeps its last ones.
- **Twins and cost:** see MEMB40.
- **Test:** `WitnessLogScenarioTest.LogSurvivesCrashesOfTheWitnessesOfAnOfflineGroup`.
