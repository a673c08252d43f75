# ENG50: a delayed decision is acknowledged after writes have stopped

- **Found by:** the simulator scenario `LossOfAllReplicasAtOnceDiscardsAtMost300Milliseconds`, after HIST4 had changed
  its timing.
- **Symptom:** a write was acknowledged 270 ms after its node had begun to refuse writes for a silent leader, and the
  recovery discarded it.
- **Cause:** the decision of a handoff did not reach the home until that asked for it, 330 ms later. The backup that
  should relay it probably used a connection to the home's previous process. The home then replied regardless of the
  refusal.
- **Fix:** while writes are refused, the reply to a handoff that is older than 100 ms waits until its epoch is durable.
- **Twin:** the resend of a committed write was answered at once. While a group is silent, it now waits for durability
  too, so it can end as unknown. Test: `EpochTest.ResentCommitWaitsForDurabilityWhileAGroupIsSilent`.
- **Cost:** none without a refusal.
- **Test:** that scenario, which failed without the fix with its default seed. No test forces the case.
