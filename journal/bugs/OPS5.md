# OPS5 = EXT4: a backup or export to `/dev/stdout` is corrupt or replaces a file

- **Found by:** the tester of the operator's tools (a model) and the tester of the platform interfaces (a model).
- **Symptom:** the summary followed the data, and `>> FILE` lost the file's earlier content.
- **Cause:** only the name `-` counted as a stream.
- **Fix:** a path that names an inherited descriptor, or the file of a standard stream, is written through that descriptor,
  without a summary or progress on it.
- **Twins:** `/dev/fd/N` and `/dev/stderr`. A backup is now verified before it replaces the previous file.
- **Cost:** none.
- **Test:** `test_inherited_descriptor_gets_only_the_data`. It fails with 0.3.0.
