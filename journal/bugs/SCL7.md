# SCL7: a copy from a replica that lacks CPU time is slow

- **Found by:** the tester of scale (a model).
- **Symptom:** the last replica lost 70% of its CPU time in bursts. A copy of 150 MB to its healthy peer took over 15 s instead of 3.4 s, and requests failed. After a rack's heal, such a peer began three copies although the
  arbitrator had the log.
- **Causes and fixes:**

  | Cause | Fix | Test |
  |---|---|---|
  | The source took its own pauses for a queue, and halved the rate down to 128 KiB/s | A queue must last three round trips ([transfer_windows.md](../transfer_windows.md)) | `CopyPacerTest.PausesOfTheWorkerKeepTheMinimumRate` |
  | The requests of each pause then queue on the link | The source tolerates more delay by the share of its pauses | `PauseMeterTest` |
  | Jitter kept the window for witness pieces at one piece, so fetches fell behind | The same detection, and a tolerance that follows the jitter | `TransferWindowTest.JitterDoesNotCloseTheWindow` |
  | One slow sample of 5 s replaced a fetch by a copy of any size | The sample lasts half as long as a copy at the minimum rate, if that is longer | `SlowFetchContinuesIfACopyMayTakeLonger` |
  | A copy was dropped after 1 s without a commit | The timeout grows by half of the time that the replica has spent copying, up to `max_durable_lag` | `LongCopySurvivesAPauseOfItsSource` |
  | A pause of 400 ms takes the last replica's group offline, which restarted all copies. A copy of minutes would never end on such a host | A copy resumes after its last installed piece (`CopyCursor`), also after a broken connection. It needs active version 6 | `CopyResumeScenarioTest` |
  | A pause of the primary counted against its learner, and each release delayed the readmission | The second half of `learner_timeout` starts only when the primary runs | `PauseOfThePrimaryReleasesNoLearner` |
- **Result:** the script's node is admitted after 5 s, without a failed request.
- **Not done:** credit for the time of a pause. It would take the source's short running periods from the requests.
- **Cost:** if the only source dies silently during a long copy, the replica returns to its earlier state up to 5 s later.
- **Changed test:** `FetchThatFallsBehindAfterARecoveryBecomesACopy` relied on the window of one piece. Its fetch now keeps up, so the test makes it fall behind with a small `learner_window_bytes`.
