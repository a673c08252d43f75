# MEMB174: a gateway refuses every statement after a declaration discards a user change

- **Found by:** the tester of the fix of MEMB170 (a model). The bug is older than that fix.
- **Symptom:** a user was added while a rack was cut off, and the serving side was then declared stopped. A running gateway answered
  57P03 until its restart, and accepted logins of that user.
- **Cause:** the gateway merged all directories that it had seen, and rejected every node that lacked one of their changes as outdated.
- **Fix:** it then asks all live nodes of that node's view. If each serves and has the same directory, it replaces the gateway's.
  A completed change is on every live node, so an outdated node alone cannot bring a revoked password back. No timeout decides.
- **Twin (read):** an unfinished change that the gateway learned from a node which then died before any other had it.
- **Cost:** a revocation that the declaration discarded ends on the gateway too, as it already did on the nodes and on a restarted gateway.
- **Test:** `test_gateway_serves_after_a_discarded_user_change`, which fails without the fix.
