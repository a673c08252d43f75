# SCL5: the return of a slow last replica starts and is cancelled every few milliseconds

- **Found by:** the scale tester (a model).
- **Symptom:** after each pause of a starved last replica, "has reached the seal" and "cancelled the return" alternated up to 16 times.
- **Cause:** each view marked the link to a peer with any fault as unconfirmed, also for "slow". So the view that started the return made the next one cancel it.
- **Fix:** only a silence or a refusal marks a link.
- **Cost:** none.
- **Test:** `SlowMachineScenarioTest.SlowLastReplicaReturnsFromASealInFewViews`. Without the fix, the group did not return at all while it was slow.
