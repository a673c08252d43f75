# OVL9 = CHK1: a resize hardly advances while hosts pause briefly

- **Found by:** the overload tester (a model).
- **Symptom:** with pauses of 20 to 200 ms in every process, 1 to 5 of 8 small partitions moved in 60 s.
- **Cause:** a move needs both targets to stay required until a view ends it, and each pause above `learner_timeout` released them, with a growing backoff. Meanwhile the target reported a stalled copy, which
  cancelled the move: that took only 500 ms in which its closed epoch was always over three epochs behind, and the pauses of *any* node cause that.
- **Fix:** each release quadruples the timeout of that move's learners, up to `descheduled_worker_timeout`. A copy counts as stalled only if it has not closed the epochs that were announced 1 s earlier.
- **Twin:** a suspension of the source's primary restarted the copy twice. The targets now wait for its return, and resume (`CopyResumeScenarioTest.MoveSurvivesTheSuspensionOfItsPrimary`).
- **Result:** the script's resize takes 15 s without a cancellation, against 45 s and over 60 s with five each.
- **Rejected:** a new term instead of the cancellation. The disk would count the stalled copy again at once, because it has every epoch that the node has reported.
- **Cost:** after a first release, a target that pauses delays the commits of that partition for up to 200 ms. A copy that really stalls delays the durable epoch for 1 s instead of 0.6 s.
- **Test:** `PlacementScenarioTest.MovesSurviveShortPausesOfAllNodes`.
