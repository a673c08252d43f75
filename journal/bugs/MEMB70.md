# MEMB70 = OPS82: a cluster recovery cuts the witness log of a drained node

- **Found by:** the core tester (a model).
- **Symptom:** after a drain and a recovery, the drained node could not replace its peer.
- **Cause:** the restore kept its last records only if the first view of the generation had witnesses.
- **Fix:** it keeps them whenever another replica is absent.
- **Twins and cost:** see MEMB40.
- **Test:** `WitnessLogScenarioTest.DrainedNodeTakesOverAfterAPowerLoss`, which also passed on 4e489cc. The tester's script passes with the fix.
