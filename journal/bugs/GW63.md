# GW63: a duplicate is reported as 40001 if its row gets the stored value back

- **Found by:** the tester of clients and connectors (a model).
- **Symptom:** an application that retries 40001 never ended.
- **Cause:** that row has no net change, so the cluster names the earlier step that took the value, and the gateway took any failure of
  an earlier step for a conflict.
- **Fix:** it is 23505 if the new statement writes a value of that step, and the earlier steps succeed without it.
- **Cost:** up to five dry runs after a duplicate of an earlier step.
- **Test:** `test_stored_owner_of_a_moved_value_cannot_take_it_back`.
