# API1: a program by unique keys never finishes while others change those keys

- **Found by:** the library tester (a model).
- **Symptom:** a read of 50 rows from a client at 20 ms timed out, while another client swapped two values 300 times a second.
- **Cause:** the home refused every stale hint, and new hints were stale again when they arrived.
- **Fix:** a resend continues through the index, as a dependent transaction. A planned one hands over to that protocol, and keeps its age.
  The client's first send is still refused, so that it corrects its cache. The rule is in the server, so it also covers clients of 0.5.0.
- **Not covered:** a request that only fits the limits of a planned transaction is still refused for a stale hint.
- **Cost:** none for valid hints.
- **Test:** `ChangingInputTest.ResendFollowsTheIndexInsteadOfAStaleHint`.
