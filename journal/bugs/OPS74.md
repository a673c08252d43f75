# OPS74: `cluster stop` takes a local directory for that of a remote node

- **Found by:** the tester of the fixes (a model).
- **Symptom:** behind a rejecting firewall, the command exits with 0 while the cluster serves, if its own host has an unlocked
  directory at the nodes' `data_directory`. This is what remains of OPS47.
- **Cause:** read: `is_stopped_locally` does not check that the directory or the address belongs to this host.
- **Fix:** every address of the process must be a loopback address or that of a local interface.
- **Cost:** a process behind NAT counts as remote on its own host.
- **Test:** `test_stop_does_not_count_unreachable_processes_as_stopped`. It fails without the fix.
