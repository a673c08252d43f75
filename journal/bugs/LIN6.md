# LIN6: an idle client shortens the retention of its later outcomes

- **Found by:** the tester of recorded histories (a model).
- **Symptom:** a caller-driven client made no call for 26 s, and its next outcome expired after 9 s of a retention of 30 s.
- **Cause:** a session opens in the last epoch that the client knows, and one that is not polled learns of none.
- **Fix:** after 5 s without a poll, the client fetches the catalog before its next call, and the reply has a current epoch.
- **Cost:** one round trip for such a call.
- **Test:** `SessionTest.ClientThatWasNotPolledOpensItsSessionInTheCurrentEpoch`. The script took 40 s, and was deleted.
