# RES6: one session takes any amount of a gateway's memory

- **Found by:** the limits tester (a model).
- **Symptom:** a wide row, savepoints and prepared statements each took more than 768 MiB.
- **Cause:** the limits counted estimates, which omitted plain columns, settings and the real size of a plan.
- **Fix:** jemalloc's counters for the thread limit what a statement allocates between two waits to 400 MiB, and measure
  each plan. Result rows count all columns, formatted rows have a limit, and `application_name` is cut to 63 bytes as in
  PostgreSQL.
- **Twins:** padding, huge plans, aggregates and sets of array elements are covered.
  For the sum of all sessions, the gateway compares its resident memory with that of the host. Each structure, including the parser's, must fit into
  what is free, so the largest sessions get 53200 first. Nothing is refused between a commit and its reply.
- **Cost:** a read of two thread-local counters for each expression, and of `/proc/self/statm` every 20 ms and
  2 MiB for each thread.
- **Test:** `tests/gateway/test_session_memory.py`, which fails with 0.3.0.
