# USE21: a longer statement_timeout did not replace the gateway's --timeout

- **Found by:** the second tester of applications (a model).
- **Symptom:** scans, sequences, staged tables and durable schema changes failed after `--timeout`.
- **Cause:** those calls of the library have no parameter for a timeout.
- **Fix:** `SessionTask::wait_for_callback`, through which every call passes, raises the library's default for the calls that it starts.
  A scan keeps that timeout for its pages, and a sequence waits for durability as long as its allocations do.
- **Open:** a request that the library starts later by itself, such as a step of an index build, keeps the
  gateway's timeout.
- **Cost:** two posted tasks for each request of a session with a `statement_timeout`.
- **Test:** `use21_statement_timeout_does_not_replace_timeout.py`.
