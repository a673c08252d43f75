# ACL16: a client with an old password locks out the new one

- **Found by:** the tester of access control (a model).
- **Symptom:** one worker retried the removed password 10 times a second, and 19 of 20 logins with the new one from that host were refused.
- **Cause:** the throttle checks one attempt a second, and the failing worker took each turn.
- **Fix:** a process remembers the last removed password of each user, and does not count it as a guess. For any other wrong password, a gateway delays attempts in
  their order instead of refusing them, so the wrong client slows down and the right one gets its turn.
- **Rejected:** always accepting the right password, which would end the limit on guesses; and a delay at the nodes, which the library would take for a lost link.
- **Remainder:** the library competes for turns with a client that has another wrong password, and retries. A gateway refuses while 10 guesses are waiting.
- **Cost:** one more HMAC for each failed login.
- **Tests:** `test_former_password_is_no_guess`, `test_failed_logins_are_throttled_for_one_user`, and `LoginThrottleTest`. The script passed in 47 s, and was deleted.
