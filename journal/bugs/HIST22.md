# HIST22: the sides of a split commit in turn (open)

- **Found by:** the simulator, with seed 810006995 on 9577e09. It has not been tried on real processes.
- **Symptom:** one side committed 12 ms after the split, the other after 43 ms, and the first again after a promotion.
- **Cause (from the trace):** the leader was alone on its side, and the arbitrator reached both. The other side completed a
  round through the leader's peers. A view then suspended those peers, and a later one promoted them. The trace shows no
  moment at which both sides could commit.
- **Fix:** none has been attempted. A side that lacks a whole group should not suspend the nodes of a side that has all groups.
- **Test:** `test_failed_seed_passes`.
