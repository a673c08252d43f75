# OPS25: `status` names no cause while the cluster waits for the arbitrator's log

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** all data nodes ran, nothing served, and `blocked` was null.
- **Cause:** only the suspicions of listed live nodes were reported, and these had restarted.
- **Fix:** a group of whose ack set no member answers reports its witnesses as awaited. The prompt says what their
  declaration loses.
- **Cost:** none. The wait remains, because the arbitrator may hold acknowledged commits.
- **Test:** `DeclarationTest.WaitForTheLogOfTheArbitratorIsReported`.
