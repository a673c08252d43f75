# MEMB25: a node that crashes just after its admission cannot take over

- **Found by:** the core tester (a model).
- **Symptom:** its disk ended before the log of the next witnesses.
- **Cause:** the admission required only the learner's memory to be current, and released the witnesses.
- **Fix:** learners report their synced LSN. The primary admits one only if its own log extends that disk, and keeps that log
  until the next durable epoch.
- **Twins:** MEMB23. A node that is admitted after a copy has no usable disk until `status` shows it as complete.
- **Cost:** one local message for each partition and log sync, and two bytes in each acknowledgement of a backup.
- **Test:** `WitnessLogScenarioTest.NodeThatCrashesBeforeItsDiskHasCaughtUpTakesOver`.
