# MEMB61: a node stays "joining" after a cluster recovery

- **Found by:** the simulator: seed 700004856, one of 10,000 from 700000000 on 1dec5ff.
- **Symptom:** the cluster serves, but node 1 never becomes live.
- **Cause:** not examined. Node 1 was suspended when all processes crashed, and the recovery left it out. Such a node now restores its disk
  and fetches from the witnesses (MEMB8), so this may be a regression. It has not been tried on real processes.
- **Status:** open; no fix has been attempted.
- **Test:** `tests/known_issues/test_simulated_takeover.py`. Any change of the product makes the seed a different run.
