# DISK11: `blocked` is null while no disk restores the durable epoch

- **Found by:** the durability tester (a model).
- **Symptom:** `status` printed no `Blocked:` line.
- **Cause:** a blocker was recognized by its awaited nodes.
- **Fix:** `NodeStatus` marks it explicitly.
- **Cost:** one field.
- **Test:** `test_status_is_blocked_although_no_process_is_awaited`. It fails with 0.3.0.
