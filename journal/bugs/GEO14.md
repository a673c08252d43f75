# GEO14: `standby promote` does not wait for starting nodes

- **Found by:** the sites tester (a model).
- **Cause:** a group without the protected epoch was a final error, even if one of its nodes had not answered. So was a missing arbitrator.
- **Fix:** both are retried for the 30 s that the manual promises.
- **Cost:** the refusal takes that long if the node never starts. `--accept-loss` does not wait.
- **Test:** `StandbyTest.PromotionWaitsForAGroupThatStartsLate`.
