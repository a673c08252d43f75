# RST15: a declaration ends before the recovery that needs it

- **Found by:** the restarts tester (a model).
- **Symptom:** after the first declaration all writes are refused, and the next advised command says "nothing changes".
- **Cause:** the command ended with the view that removed the declared nodes. The promotion or seal in that view then failed, and a declared node counted as a possible survivor
  again. The receiver of the next command served, so it did not know the leader's blocker, and skipped the node.
- **Fix:** the command waits while a promotion or seal is pending, up to its timeout. Its receiver uses the blockers of all processes.
- **Rejected:** treating `lost_nodes` as declared for good. That list also has nodes that only need a copy.
- **Cost:** the command lasts as long as a promotion that it has caused.
- **Test:** `BlockerScenarioTest.DeclarationHoldsUntilAFailedPromotionHasEndedInARecovery`.
