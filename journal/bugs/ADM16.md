# ADM16: absent or restarted nodes retire with log that a subscription needs

- **Found by:** the administration tester and the sites tester (models), the latter as GEO8.
- **Symptom:** after a stop, a crash or a pause of retiring nodes, they retire at once, and an archive or consumer fails with `kExpired`.
- **Cause:** only the retiring node's own report could hold it back. An absent node has none, and one that has just started reports the same as one without subscriptions.
- **Fix:** a removal needs the leader's proof: a summary of the subscriptions that needs no epoch before the group's last change. While a node retires, the primary of their rows sends one in every
  epoch, also without a subscription, which covers one that has just been created too. A repeated summary counts once it is durable, so an absent standby delays nothing.
  A retiring group without live nodes starts again with those that answer, because only a live node serves log reads.
- **Before `cluster finalize`:** the leader may be of 0.5.0. Such a leader gives no proof, so an absent node is kept while it knows of a subscription. See [CHK33](CHK33.md).
- **Cost:** a retirement waits about three epochs longer. A dead node retires only once every subscription has passed its departure, or was dropped.
- **Test:** the retirement tests of `SubscriptionScenarioTest`, and `RetirementTest.AbsentNodeRetiresOnlyWithTheProofOfTheLeader`.
