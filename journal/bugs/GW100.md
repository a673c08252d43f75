# GW100: a range write deadlocks `FOR UPDATE` transactions on other rows

- **Found by:** the tester of the SQL fixes (a model). It was never released.
- **Symptom:** the owner of a row lock waited for 1 s and got 40001.
- **Cause:** the fix of GW29. A new `FOR UPDATE` queued behind a range write that itself waited for the locks of its table.
- **Fix:** a range write first waits for the existing owners without delaying anyone, and only then excludes new ones. A session that
  has row locks already never queues behind it while it waits.
- **Cost:** it can wait 1 s for the earlier owners, and 1 s more for the later ones.
- **Test:** `test_waiting_range_write_deadlocks_no_row_locks`.
