# CHK35: `standby create` never ends if its file still lists the retiring nodes

- **Found by:** the third tester of the fixes (a model). It is a gap in the fix of [GEO9](GEO9.md).
- **Symptom:** the command waits for a retiring node of the former primary to restart as a standby, or to answer.
- **Cause:** it took the stages from the view only if the view's processes differed from those of the configuration file, which has no stages.
- **Fix:** the stages always come from the view, if a process has one.
- **Limit:** once all other processes are converted and the retiring nodes are stopped, no view is left. A repeated command then needs a file without those nodes.
- **Cost:** none.
- **Test:** `test_create_leaves_out_retiring_nodes_that_its_file_lists`.
