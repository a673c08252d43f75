# ACL22: a node that returns accepts what was revoked in its absence

- **Found by:** the tester of access control (a model), in 3 of about 280 returns of a paused node. It is also the remainder of [OPS170](OPS170.md).
- **Symptom:** inserts committed after a `REVOKE`, 34 to 55 ms after a paused node had resumed.
- **Cause:** from reading: the node that receives a request checks its user. A resumed node forwarded requests before it knew of its suspension, and a node that became
  live served while its request for the users was still under way.
- **Fix:** a primary accepts forwarded requests only from the live nodes of its view. A node that has become live refuses clients, and confirms no users to gateways,
  until a confirmed leader has answered a later request. A leader that has become live needs the answers of all live nodes, and of an arbitrator that is a witness.
- **Cost:** one or two round trips before a node serves after a start, a return or a takeover, and one test of a flag for each request.
- **Tests:** `OutdatedUsersTest`, and three cases of `UserReplicatorTest`.
