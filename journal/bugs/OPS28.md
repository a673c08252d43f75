# OPS28: the documented edit from 3 replicas to 2 is refused

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the file was invalid without a redundant `group` key.
- **Cause:** the node count had to be a multiple of `replica_count`.
- **Fix:** a file is accepted if every node has a peer. `cluster start` still needs whole groups.
- **Cost:** none.
- **Test:** `test_third_replica_can_be_deleted_from_the_file`. It fails with 0.3.0.
