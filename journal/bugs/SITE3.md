# SITE3: an abandoned automatic failover leaves the standby frozen

- **Found by:** random faults at three sites, in one of about 90 rounds.
- **Symptom:** the observer released its term after it had frozen the standby, and the primary served again. No later epoch was protected until `standby create`. No commit was lost.
- **Cause:** nothing unfroze a standby.
- **Fix:** a process [withdraws its promise](../automatic_failover.md#withdrawing-a-promise) once the primary's view says that the term was released.
- **Test:** `FailoverTest.StandbyProtectsAgainAfterAFailoverThatWasGivenUp` and `ReleaseOfTheTermKeepsThePromisesToAnOperator`.
