# OPS180: a declaration keeps part of a transaction (fixed)

- **Found by:** the simulator, and two models with real processes.
- **Symptom:** after a rack was cut off and the other side was declared stopped, one partition had a transaction's writes and another did not.
- **Cause:** frames that arrived after the heal gave each partition another prefix of the other history.
- **Fix:** [every message that a log can depend on names a view](../history_forks.md#dependencies-on-views).
- **Twins:** the common epochs were not enforced if a partition had closed none in that generation, or if a seal had a later epoch.
- **Cost:** four bytes in each log batch, vote, handoff, decision and acknowledgement. After such frames, the open epochs are not kept.
- **Tests:** `ViewDependencyTest`, and in `ForkScenarioTest`: `VoteOvertakesTheViewOfTheOtherSide`, `LateDecisionFollowsARecoveryAtOnce`, `LateDecisionFollowsASealAtOnce`, `RackExitsBetweenALateDecisionAndTheDeclaration`,
  `LateRecordsOfTheOtherSideLeaveNoPartialTransaction` and `LateRecordsDependOnAViewThatChangedOneGroup`.
