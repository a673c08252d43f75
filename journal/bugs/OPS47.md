# OPS47: `cluster stop` takes a rejecting firewall for a stopped cluster

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** the command printed `stopped 0 processes` and succeeded while the cluster served.
- **Cause:** after the fix of OPS9, refused connections still counted as evidence.
- **Fix:** without a confirmed stop, they count only for a process of this host. OPS73 and OPS74 complete that.
- **Cost:** repeating the stop of a remote cluster fails after 10 s, unless it has `--force`.
- **Test:** `test_stop_does_not_count_unreachable_processes_as_stopped`.
