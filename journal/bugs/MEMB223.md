# MEMB223: no view followed an interrupted provisional one (fixed)

- **Found by:** `tessdb_sim --seed 2100018440`. Every process ran, and none served.
- **Trigger:** the proposer crashes after it has sent a provisional view, the other groups exit before a view is chosen, and the proposer's group returns without one of its nodes.
- **Cause:** the files of those exits name the provisional view, so their successors wait for it. Only a ballot finds it. But the plan for the one ready group needed the arbitrator
  as a witness, without a quorum under that rule, so the planner returned nothing and no ballot started.
- **Fix:** while a vote is undecided, such a plan is replaced by the unchanged view.
- **Test:** `OtherGroupsExitWhileACrashedLeaderHasLeftAProvisionalView`.
