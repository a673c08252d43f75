# RES6: one session takes any amount of a gateway's memory

- **Found by:** the limits tester (a model).
- **Symptom:** a wide row, savepoints and prepared statements each took more than 768 MiB.
- **Cause:** the limits counted estimates, which omitted plain columns, settings and the real size of a plan.
- **Fix:** jemalloc's counters for the thread limit what a statement allocates between two waits to 400 MiB, and measure
  each plan. Result rows count all columns, formatted rows have a limit, and `application_name` is cut to 63 bytes as in
  PostgreSQL.
- **Twins:** padding, huge plans, aggregates and sets of array elements are covered. There is still no limit for the sum
  of all sessions, and parsing 2 MiB of text, one at a time, is not counted.
- **Cost:** a read of two thread-local counters for each expression.
- **Test:** `tests/gateway/test_session_memory.py`, which fails with 0.3.0.
