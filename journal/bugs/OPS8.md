# OPS8: a process that was started once with a new release cannot return to the old one

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** a single process that was upgraded in a running cluster exited with `cannot join the cluster`, as documented. The old
  release then exited with `the voter state: format version is 3; expected 1 to 2`.
- **Cause:** every start writes the voter state (it records the new incarnation) and the watermark (it may be unsynced), and both
  always got the build's format version.
- **Fix:** the voter file gets the format version of its views' active version, and the watermark file keeps the version that it had.
  Both records are only extended, so the old release reads them. Log segments and checkpoints are written only after a node has
  joined. Writing back the bytes that were read, as first proposed, is not enough, because the incarnation must be saved too.
- **Cost:** none. An older release still refuses an upgraded directory, by its voter state and its log.
- **Test:** `test_process_that_has_not_joined_keeps_the_format_of_its_old_release` in `tests/integration/test_released_data.py`.
