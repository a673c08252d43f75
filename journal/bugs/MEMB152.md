# MEMB152: a learner counts as stalled when the whole network slows down

- **Found by:** `WitnessLogScenarioTest.LearnerMayBeAsSlowAsTheWitnesses`, in 2 of 16 runs with other seeds.
- **Symptom:** a needless view change, and a delayed readmission.
- **Cause:** the learner's timeout grew with the last measured delay of the ack set, which is outdated until its next acknowledgement.
- **Fix:** the age of the ack set's oldest unacknowledged batch counts too. None of the 16 runs fails.
- **Cost:** none.
