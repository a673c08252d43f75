# TXN8, USE1: a durable call confirmed a payment that a power loss removed

- **Found by:** the testers of transactions and of applications (models).
- **Symptom:** with `tessdb.wait_for_durability`, an idempotent function answered "already charged" from data that was not durable.
- **Cause:** the commit waited only if the interpreter had reached a write, and never after a compiled dry run.
- **Fix:** the session decides for each client statement. `WriteAnalysis` looks for a write in the routines and views that the
  statement names, transitively.
- **Rejected:** waiting for every call, which would add about a second to each read-only function.
- **Cost:** with the setting, a call that could write and does not now waits, and each call scans its statement's tokens.
- **Test:** `test_call_that_reaches_no_write_waits_for_what_it_has_read`.
