# MEMB132: `declare-stopped` denies any effect, and then discards durable commits

- **Found by:** the tester of the tools (a model), on real processes.
- **Symptom:** the prompt ended with "The declaration alone does not end the wait". One `yes` then recovered an old epoch, and lost about 650 durable commits.
- **Cause:** the forecast used only the disks of fenced nodes, and an outdated node had started after the fence. A forecast without an epoch then accepted any epoch
  if the declared nodes included a group's last live replica.
- **Fix:** the forecast predicts a wait only if every running node has reported its disk. A confirmation that names no epoch covers only the last
  durable epoch that a remaining disk knows; for an earlier one, the command asks again.
- **Cost:** a second question, which `--yes` answers too.
- **Test:** `test_declaration_asks_again_if_an_outdated_node_reports_its_disk_later`, which fails without the fix.
