# OPS100: `cluster start` replaces the file of a formed cluster

- **Found by:** the tester of the fixes (a model).
- **Symptom:** after an interrupted first start that had formed the cluster, a stop and a failed start, the file got 24 nodes.
  Another `--nodes` replaced it too.
- **Cause:** the first fix of OPS60 did not check whether the data directories hold a cluster.
- **Fix:** the command reads their voter files.
- **Cost:** none.
- **Test:** `test_repeated_first_start_keeps_the_topology` with a stopped cluster. It fails without the fix.
