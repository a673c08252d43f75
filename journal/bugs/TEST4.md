# TEST4: the monitor counts only processes that have not restarted as survivors

- **Found by:** the tester of the test suite (a model).
- **Symptom:** the needless recovery of MEMB3 passed the simulator.
- **Fix:** a crashed node counts in the check of ack sets. A recovery is a violation while each witness set has a running member
  and some node has not reported an unusable disk. One-group clusters get the fault "crash, return, then the peers die".
  A restarted arbitrator counts as a running member once it has read files that end with all that its predecessor acknowledged. The files of a data node
  prove no such end, but the takeover check (TEST2) needs them.
- **Cost:** none.
- **Test:** `RackScenarioTest.OnlyLiveNodeRestartsAfterTheDrainOfItsPeers` failed under this check with the former planner.
