# MEMB72: after a peer's copy, a cluster recovery cuts the witness log

- **Found by:** the core tester (a model).
- **Symptom:** in a group of three, an absent node could not take over after a second one was copied and the cluster recovered.
- **Cause:** a copy replaces the log like a checkpoint, but did not make the witnesses write their records.
- **Fix:** each live replica names the start of its checkpoint or copy in every epoch.
- **Twins and cost:** see MEMB40.
- **Test:** `ArbitratorLogOfThreeScenarioTest.LogSurvivesCopiesOfThePeersAndAPowerLossOfTheArbitrator`.
