# EXT1: a power loss empties `cluster.toml`

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** the file had 0 bytes after a power loss soon after `cluster start`.
- **Cause:** it was renamed without a sync.
- **Fix:** `replace_file` syncs the file and its directory, for configuration and secret files alike.
- **Twins:** the new directory and the removal of `init_pending` are synced too.
- **Cost:** a few syncs for each command.
- **Test:** `test_configuration_survives_a_power_loss`. It fails with 0.3.0.
- **Related:** while `init_pending` existed, `cluster start` replaced the file with one of the default topology. It now
  keeps a file that its options match (`test_repeated_first_start_keeps_the_topology`).
