# MEMB212: both sides report that they serve after restarts during a split (fixed)

- **Found by:** the simulator on 18d2b5a: `tessdb_sim --seed 1100004093 --trace logs`. Later commits take another path with that seed.
- **Symptom:** `P5: both sides still serve 3 s after a split`. Nodes 1 and 3 are cut off from node 4, and the arbitrator reaches all three. They refuse after
  1 s. Nodes 1 and 4 then exit in turn and return, and 2.7 s after the split, all three serve in view 30 again.
- **Cause:** the arbitrator was draining and could not witness, so no view could suspend a side. A node refused only while it suspected a member of its ack set.
  A view that listed a successor ended the suspicion of its predecessor, and the successor itself had none yet.
- **Fix:** `AckSetContact` remembers the suspected node instead of its process, and a successor starts without contact. Only the start of the term, which
  needs the whole ack set, or a view without that node ends the refusal.
- **Rejected:** requiring a started term after every suspicion. A promoted node would refuse requests while it fetches a long log, instead of delaying them.
- **Test:** `SuccessorDoesNotResumeTheServiceOfEitherSide`.
