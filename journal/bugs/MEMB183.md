# MEMB183: a declaration strands the absent replica of a group that it seals

- **Found by:** the tester of the fixes to declarations (a model). It is a regression of [MEMB170](MEMB170.md).
- **Symptom:** node 2 was down as the other rack and the arbitrator were declared stopped. It could never return, although its witness kept running.
- **Cause:** the recovery that ends the declaration followed the seal at once, and dropped the group's witnesses before the holders had copied their older records.
- **Fix:** that recovery keeps the witnesses of a sealed group that stay live. The holders read backward and compare positions, which is valid across generations.
- **Second bug,** a regression of [MEMB176](MEMB176.md): the absent node counted as no survivor, so the group was not sealed until the command had timed out. It now counts
  unless a remaining live node of its group runs.
- **Cost:** none.
- **Test:** `test_absent_node_returns_after_a_declaration_has_sealed_its_group`, which fails without the fixes.
