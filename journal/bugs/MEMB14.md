# MEMB14: the returned rack waits forever for a dead arbitrator

- **Found by:** the membership tester (a model).
- **Symptom:** nothing committed although all data nodes ran.
- **Cause:** a replica accepted a copy only after some current witness had answered.
- **Fix:** it also accepts one after 5 s in which every witness refuses connections or delivers nothing. A view then replaces
  the arbitrator.
- **Twins:** a witness that cannot read its disk. An arbitrator that is only silent may have the log, so that wait ends only by
  its return or `declare-stopped`.
- **Cost:** the rack counts as lost during that copy, because a copy needs commits and those need other witnesses.
- **Test:** `ArbitratorLogScenarioTest.ReturnedRackIsCopiedAfterACrashOfTheArbitrator`.
