# RST14: the advised declaration omits an awaited node of an offline group

- **Found by:** the restarts tester (a model).
- **Symptom:** `status` waits for nodes 2 and 3 but prints `--node 2`, which fails each time. If only node 3 is missing, it prints no command.
- **Cause:** the advice skipped every node of a sealed group, but a recovery quorum and the search for the durable epoch can need one present or declared.
- **Fix:** the advice names every awaited node. The blockers await a node of a sealed group only where the declaration of a live node would not suffice.
  The command's text says that its disk must be kept, and it can still bring its group back.
- **Twin:** a declaration holds only while its command runs. If it led to a further blocker, `status` returned to the first advice forever. The proposers now add the nodes
  of that blocker to the advice, for the rest of the view.
- **Rejected:** naming every absent node. It always suffices, but gives up replicas that could still take over.
- **Cost:** none.
- **Test:** the tests of `BlockerScenarioTest` with an offline group.
