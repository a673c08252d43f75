# MEMB174: a gateway refuses every statement after a declaration discards a user change (open)

- **Found by:** the tester of the fix of MEMB170 (a model). The bug is older than that fix.
- **Symptom:** a user was added while a rack was cut off, and the serving side was then declared stopped. A running gateway answered
  57P03 until its restart, and accepted logins of that user.
- **Cause (read):** the gateway rejects the remaining rack's users as outdated. Users do not roll back with the generation.
- **Status:** no fix has been attempted. Accepting older users could bring a revoked password back.
- **Test:** `test_gateway_serves_after_a_discarded_user_change`, expected to fail.
