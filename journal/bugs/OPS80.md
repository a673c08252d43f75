# OPS80: a periodic large statement starves the copy to a rejoining node

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** beside several updates of 25,000 rows each second, a node copied 75 MiB in 41 s. Without them it was live after 4 s.
- **Cause:** the first fix of HIST12 halved the minimum rate for each slow commit, and needed 350 ms to double it.
- **Fix:** the minimum falls only if the *fastest* commit of two consecutive windows is slow. The node of the script is live after 4 s.
- **Twins:** longer periodic delays still lower the rate. They now count as foreign after 3 s near the lowest rate, however rare they are.
- **Cost:** a copy yields 10 ms later.
- **Tests:** `CopyPacerTest.PeriodicLargeStatementKeepsTheMinimumRate` and `RateRecoversFromPeriodicQueuesThatTheCopyDoesNotCause`.
