# OPS2: a cancelled resize deletes the directories of serving nodes

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the first command printed `complete` after its cancellation, and deleted two live nodes' directories.
- **Cause:** it checked only that no change was pending, and a pid from before the resize.
- **Fix:** the wait fails if the cluster's goal differs from its own. A directory is deleted only if the current view lacks
  the node, and under the directory's lock. `cluster.toml` is replaced only if it is unchanged.
- **Twins:** `cluster reconfigure` reported the same false completion.
- **Cost:** none.
- **Test:** `test_cancelled_resize_deletes_nothing`. It fails with 0.3.0.
