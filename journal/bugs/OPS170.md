# OPS170: a removed user writes after an absent rack takes over

- **Found by:** the tester of the clients (a model).
- **Symptom:** one rack of 24 nodes was down during `tessdb user remove`, and then replaced the other rack. The removed user
  committed 2 to 5 writes, about 1 s after the restart. It showed only on 2 cores.
- **Cause:** after a view change, a node asked only the leader for the users, and the leader had been absent too. Only the
  exchange with one more process each second reached the arbitrator.
- **Fix:** while the arbitrator is a witness, every node also asks it after each view change, until it replies. That needs one
  round trip, and a takeover needs several with the same process. The node does not wait for the reply explicitly.
- **Twins:** a change was confirmed before that arbitrator had it. The command now waits for it.
- **Cost:** one small message from each node for each view while a rack is absent.
- **Test:** `UserReplicatorTest`; both cases fail without the fix. The tester's script showed the bug in 2 of 3 trials before
  the fix and in none of 3 after it.
