# TEST80: the test of the gateway's memory fails on a busy host

- **Found by:** a fixer (a model), in `test_all_sessions_stay_within_host_memory`, also with release 0.5.0.
- **Cause:** the test. It waits until the memory of closed sessions is free, but its first login can precede that, and the refusal raised an exception. A failed attempt also stayed open.
- **Fix:** the wait treats a login that is refused for memory as "not yet", and closes each attempt. The bounds and the final condition are unchanged.
