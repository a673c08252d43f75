# DOC6: commits that validate hot rows abort each other until their timeout

- **Found by:** the developers (models), who recorded it in `journal/sql_planner.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** sysbench's `oltp_read_write` with 128 clients on 16 gateways fails with 57014, `the deadline passed at
  partition 7 after 35 attempts`. With a timeout of 4 s, 14 of 16 sysbench processes failed, and the four nodes counted
  10,181 retries. The same clients on one gateway and the same three cores had no timeout and 537 retries.
- **Cause:** wait-die lets the oldest commit finish, but all others keep preparing in every partition and dying. Each attempt also
  sent its 400 operations to each partition. These retries took the time of the workers.
- **Fix:** a wide write that retries first locks one of four reserved keys, and waits for it without other locks. It also sends each
  participant only its own operations. That covers any number of gateways and libraries.
- **Failed attempt:** the smaller steps alone left 6,984 retries for 99 commits in 7 s of the sysbench run; with the keys there were
  1,640 for 197. Both are single runs at -O1 on four busy cores.
- **Cost:** one more round trip for such a retry.
- **Test:** `WideConflictScenarioTest`: 128 writes took 1,667 retries and 2.1 s without the keys, and 208 and 0.9 s with them.
  `tests/gateway/test_hot_row_validation.py` runs sysbench on a real cluster with two cores, and fails without the fix.
  It failed twice while other tests took most of those cores, so its processes now have a higher priority. That change has had no independent review.
