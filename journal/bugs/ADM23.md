# ADM23: an interrupted `archive --once` reports success

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after SIGTERM during its first backup, it exited with 0 and without a restorable point.
- **Cause:** a signal is the normal end of a command that follows the stream, and the other modes shared that code. `subscription read` without `--follow` and `subscription ack` were twins.
- **Fix:** they store their progress, and then fail if the signal has left work undone.
- **Cost:** none.
- **Test:** `adm23_*.py`.
