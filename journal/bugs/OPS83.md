# OPS83: a cleanly stopped cluster does not start without a node that was already dead

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after `cluster stop`, the arbitrator and two of three nodes waited for a declaration.
- **Cause:** the dead node was an absent voter, and any restarted disk might have been a copy from before a vote with it.
- **Fix:** at a cluster stop, each process stops voting and saves that fact. If the arbitrator and all live nodes have it, their
  disks have every vote and the last watermark. Release 0.3.0 does not save it, so that upgrade still needs the declaration.
- **Cost:** one more sync at the stop.
- **Test:** `RecoveryScenarioTest.StoppedGroupStartsWithoutTheNodeThatWasAlreadyDead`, and the same for a rack.
