# DOC9: one broken link stops service while a rack is absent

- **Found by:** the developers (models), who recorded it in `docs/membership.md`. A tester (a model) ran the attempts below.
- **Symptom:** the groups are nodes 1, 2 and nodes 3, 4. If nodes 2 and 4 are cut off and node 3 cannot reach the
  arbitrator, requests fail with `group 1 is offline`. If nodes 2 and 4 are killed and the link between nodes 1 and 3 then
  breaks, the whole cluster stops (`no reachable node is serving`), although both reach the arbitrator. The docs say that
  only the transactions that need that link wait.
- **Suspected cause:** in the first case, `tessdb status` says that node 3 cannot reach a witness of its group; node 1 does
  not replace that witness. In the second, each node waits for the other group, and no view takes one of them offline.
- **Status:** open. Shown in 2 of 2 runs of each case; the tests are in `tests/known_issues/test_combined_faults.py`.
  Without the broken link both pass.
- **Build:** the figures are from c2b5e71, on a busy machine.
