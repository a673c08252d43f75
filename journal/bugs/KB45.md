# KB45: repeated large reads make a node grow by over 400 MiB

- **Found by:** CI, once: `test_repeated_query_beside_writes[excessive_key_result]` measured 417 MiB against a bound of 256.
- **Reproduced:** the test's clients in a loop on a busy host. Of 151 rounds, three grew by 260, 332 and 434 MiB, two of them without a view change.
- **Wrong guesses:** resent reads (TEST41). Pauses of random nodes of 10 ms to 0.8 s, with and without suspensions, rarely exceeded 230 MiB.
- **Cause:** a log line at each declined step showed a storm of retries. A large attempt ended at its first declining or over-budget vote, and gave its slot to the next attempt,
  while 23 other votes of 1.7 MB were still queued or relayed. Once one partition's queue exceeded 8 MiB, it declined each attempt, and each attempt added 40 MB at the others.
- **Fix:** a large attempt acts on such a vote only when all votes of its round have arrived. In 96 rounds, the growth was at most 162 MiB, and the median fell from 139 to 118.
- **Not covered:** attempts of the small and medium classes, and those that end at their deadline (OVL6).
- **Cost:** a declined large attempt keeps its locks as long as one that is not declined. Other requests do not take that branch.
- **Test:** `LargeRequestTest.DeclinedAttemptIsRepeatedOnlyAfterItsOtherVotesHaveArrived`. The test with real processes is unchanged.
