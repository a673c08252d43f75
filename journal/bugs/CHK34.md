# CHK34: after a declaration, the recovery waits forever for the witnesses' log

- **Found by:** the third tester of the fixes (a model). It is a regression of the fix of [RST3](RST3.md).
- **Symptom:** the site loses power just after a group has gone offline, and one rack never returns. Every declaration fails, because the recovery "waits until node 3 has fetched the witnesses' log".
- **Cause:** the recovery waits until a replica's fetcher has had 20 rounds without a record. A replica that had reached the seal stopped polling its fetcher, so no round passed.
- **Fix:** during a recovery, such a replica keeps counting rounds, without sending requests.
- **Rejected:** ending the wait at the seal. The disk may not have synced the last records then, so the recovery could choose an earlier epoch.
- **Cost:** none.
- **Test:** `SealRecoveryScenarioTest.DeclarationTakesEffectOnceTheEarlierReplicaIsAtTheSeal`.
