# SITE3: an abandoned automatic failover leaves the standby frozen (open, no test)

- **Found by:** random faults at three sites, in one of about 90 rounds.
- **Symptom:** the observer released its term after it had frozen the standby, and the primary served again. No later epoch was protected until `standby create`. No commit was lost.
- **Cause:** nothing unfreezes a standby. [The manual](../../docs/manual/standby.md#automatic-failover) names the repair.
