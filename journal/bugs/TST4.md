# TST4: a restarted arbitrator is admitted before it has proven its log as a former witness

- **Found by:** the tester (a model), under random faults on real processes. 4,983 acknowledged commits were lost, although one node of the group kept its memory.
- **Symptom:** the arbitrator crashed and restarted during a promotion that needed its log. One view replaced it as the witness, and the next admitted its successor. The promoted node then
  lacked the proof for that witness set, and the cluster recovered.
- **Cause:** `is_arbitrator_reading_logs` delayed the admission only while the arbitrator was a current witness. The successor had not reported its restored log yet, so the former set lost its only member.
- **Fix:** the admission waits while any group lists the arbitrator as a current or former witness.
- **Test:** `PromotionUsesTheLogOfARestartedArbitratorThatIsAFormerWitness`, which loses a commit without the fix.
