# ADM24: `cluster finalize` ends a running archive

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the archive of the previous release exited with "the highest version of the consumer is 5".
- **Cause:** a node refused every consumer below the active version, and `finalize` did not know the versions of the consumers.
- **Fix:** a consumer needs only the last version that changed the log. If the new version changes it, `finalize` asks all nodes,
  and fails while an older consumer has read within the last 3 s.
- **Rejected:** serving consumers of 0.5.0 after the finalization. They cannot decode a schema change of version 6. Without its
  dependent changes, an archive would restore a wrong schema, and an added check has no older form.
- **Remaining:** an older consumer that is stopped or paused during `finalize` must be upgraded before it continues. It loses nothing.
- **Cost:** `finalize` waits up to 3.5 s for a consumer that has just been stopped.
- **Tests:** `adm24_finalize_ends_archive.py` and `test_finalize_waits_for_a_consumer_that_cannot_read_the_new_log`.
