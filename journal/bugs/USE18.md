# USE18: a cancelled `create_subscription` leaves the subscription

- **Found by:** the tester of applications (a model).
- **Symptom:** the client's destruction ended the call with `kCancelled`, which promises that nothing has changed, but a subscription in the state `creating` stayed and retained log.
- **Cause:** the call has several steps, and passed on the error of any step after the insertion of its rows.
- **Fix:** every error after that insertion is `kOutcomeUnknown`, with the cause and the advice to repeat the call or drop the subscription. That also covers timeouts and outages.
- **Rejected:** deleting the rows again. A client that is being destroyed or cut off cannot.
- **Test:** `tests/reproductions/applications/use18_cancelled_creation_leaves_subscription.py`.
