# EXT6: one configuration file gives two data directories

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** named through a linked directory, `../data` was another, empty directory.
- **Cause:** `..` was removed as text.
- **Fix:** links before a `..` are followed. If the former result has content and the new one has none, loading the file
  fails.
- **Twins:** the `--dir` of the local commands.
- **Cost:** an installation that relied on the former result must set an absolute path.
- **Test:** `test_relative_paths_do_not_depend_on_a_link_to_the_directory`. It fails with 0.3.0.
