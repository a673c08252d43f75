# TXN29: two large blocks deadlocked until their timeouts

- **Found by:** the tester of transactions (a model).
- **Symptom:** each had a small write of a row of the other's large statement, and both failed with 57014.
- **Cause:** wait-die covered only two slices. A commit retried for as long as any slice locked its rows.
- **Fix:** a commit that meets an older sliced transaction marks its own slices as failed, and the coordinator refuses a request whose
  final prepare has a conflict before it runs the other steps.
- **Failed attempt:** the mark alone, because the coordinator acted on the vote only after the blocked steps.
- **Cost:** the younger block fails even without a deadlock.
- **Test:** `test_older_of_two_deadlocked_large_blocks_commits`.
