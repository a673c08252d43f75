# OPS3: `declare-stopped` discards more than it announced

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the prompt promised no durable loss, and 1,000 durable rows were lost.
- **Cause:** the text came from the view, and the epoch from the disks.
- **Fix:** the dry run evaluates the recovery planner. A published declaration carries the lowest epoch that a proposer may
  recover. It permits none until the receiver has compared the planned epoch with the confirmed one; a larger loss leads to
  a second prompt.
- **Twins:** a view that changes the consequences during the prompt also leads to a second one.
- **Cost:** each of the two requests first probes for 100 ms. `AdminRequest`, `AdminReply` and `NodeReport` have new fields.
- **Test:** `tests/integration/test_destructive_commands.py`, `test_declaration_names_the_epoch_that_it_recovers`. It fails
  with 0.3.0.
- **Limit:** if every remaining disk is an old copy, no process knows the durable epoch, so the prompt cannot name that
  loss.
