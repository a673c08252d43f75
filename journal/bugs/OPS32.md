# OPS32: a drain and an immediate crash of the peer discard acknowledged commits

- **Found by:** the tester of the tools (a model).
- **Symptom:** the group stayed in `sealing`, and a recovery discarded 105 to 230 commits.
- **Cause:** the drained node exited as soon as it was not live, before the new witness had copied the commits above the durable
  epoch.
- **Fix:** a drained node stays until its last epoch is durable, or for at most 1 s after SIGTERM.
- **Cost:** a drain takes about three epochs longer.
- **Test:** `RackScenarioTest.CrashOfThePeersJustAfterADrainLosesNothing` failed before the fix.
