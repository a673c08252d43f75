# MEMB230: a draining arbitrator releases the only usable voters (fixed)

- **Found by:** `tessdb_sim --seed 1200003917` at e908df4b.
- **Symptom:** the returned rack and the arbitrator had every commit, but were no quorum without a declaration.
- **Trigger:** the arbitrator drains while it witnesses for a rack. The live nodes die before the next view, and the absent rack returns.
- **Cause:** that view released all absent voters, so that the live nodes alone could admit the arbitrator's successor. It did not check that they still ran.
- **Fix:** it releases them only if the connected live nodes are a quorum. After a promotion they are.
- **Test:** `DrainingArbitratorKeepsTheAbsentVotersIfTheLiveNodesHaveStopped`.
