# OPS44: a declaration without a recovery reuses discarded epochs

- **Found by:** the tester of the fixes to the operator's tools (a model).
- **Symptom:** a rack was cut off and kept its memory. After the serving side was declared stopped, an epoch of that side
  became `durable`, although its rows were gone.
- **Cause:** the rack continued the same generation, and only a generation's end could mark epochs as lost.
- **Fix:** the declaration ends the generation ([MEMB170](MEMB170.md)). A partition that is cut off no longer follows its leader's
  announcements, which would have hidden the discarded epochs.
- **Failed attempt:** a range of discarded epochs within the generation, which avoided the reload. It caused MEMB170.
- **Remainder in 0.4.0:** the epochs in which the rack was cut off stayed `durable`, although the other side may have gone on to commit in them.
- **Fix of the remainder:** they are `unknown` ([epoch statuses after a fork](../history_forks.md)).
- **Tests:** `test_declaration_that_continues_from_memory`, with the leader on either side, `test_epoch_statuses_and_outcomes_agree_with_the_rows` and `ForkScenarioTest`.
