# OPS16: `declare-stopped` accepts processes that answer it

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** both sides of a split took writes after the serving side was declared stopped.
- **Cause:** only the receiver checked, from its side of the split.
- **Fix:** the command asks the processes before and after the prompt. It refuses one that serves, has the listed
  incarnation, or is not reached by the receiver.
- **Twins:** a process that rejects the login or is at its connection limit also counts as running.
- **Cost:** up to 1 s for each check if a process is paused.
- **Test:** `tests/integration/test_destructive_commands.py`,
  `test_declaration_refuses_processes_that_answer_across_a_split`. It fails with 0.3.0.
