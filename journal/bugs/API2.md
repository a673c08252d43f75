# API2: a program never finishes while others change the reference that it follows

- **Found by:** the library tester (a model).
- **Symptom:** with 3 ms between the nodes and 3,000 changes a second, every call timed out. Its first prepare kept the epoch open, so durable writes took 5.5 s.
- **Cause:** each execution read the home's current row, and so needed another remote row. The home was locked only for changed unique keys.
- **Fix:** a round is wasted if a home row has changed and the execution gets no further than an earlier one. After three, or if the home still changes after 16 rounds,
  the transaction locks the home's keys and ranges. A read restarts with shared locks, and a handoff returns to its initiator, which locks the row as a participant.
- **Other options:** a fixed number of rounds would lock a hot row for every long chain of references. No design finishes without delaying the writers, if they change the reference within each round trip.
- **Cost:** those writers wait for about two round trips. Other transactions compare one version for each access from their second round on.
- **Test:** `ChangingInputTest`.
