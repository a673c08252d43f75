# MEMB210: a returning node repeats a cluster stop (fixed)

- **Found by:** `tessdb_sim --seed 1100000133` at 3346ab73, as "P1: the takeover caused a cluster recovery".
- **Symptom:** one `cluster stop` stops the cluster twice. Both stops are clean, so no commit is lost.
- **Trigger:** node 3 learns of the stop and is cut off. Group 2 is offline, and nodes 2 and 4 and the arbitrator complete the stop. Their next processes
  are promoted from the witness logs, so the generation stays. Node 3 returns 2 s later, and all processes exit again.
- **Cause:** only a new generation resets `StopPhase`, and `ControlDurability::handle_report` adopts the phase of any report of its generation.
  Nothing records that the request was completed.
- **Fix:** each announcement and report names the last view in which the stop is known to apply, and the leader renews that number. A node ignores or cancels
  a stop from before a view whose leader is a process that its previous view did not list. A completed stop always ends the leader, so that holds after every start.
  A stop still outlives the failure of the leader, because the next one was listed.
- **Rejected:** a field in the view, or in the voter state, that records a completed stop. Both need a change of stored data for the same effect.
  Comparing with `live_since` of the leader would cancel a stop when the leader's disk counts again.
- **Limit:** a node that returns before the restarted processes have chosen a view can still complete the stop with them.
- **Tests:** `StopScenarioTest`.

## The simulator's check

The takeover itself succeeded: nodes 1 and 5 were promoted, and their erased peers copied. The recovery was the start after the second stop.
`check_takeover` assumed that its successful write rules out a pending stop, but node 3 was still suspended then. It now accepts one recovery only if a leader
has announced a completed stop of that generation, and then requires every acknowledged commit of the generation, durable or not.
