# DOC8: wide transactions saturate workers, so copies stall

- **Found by:** the developers (models), who recorded it in `journal/simulator.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** in about 1 in 100,000 simulator runs, partition moves take over 30 s.
- **Suspected cause:** transactions over 48 partitions leave the workers no time for copies, which are then cancelled.
- **Status:** open. Not repeated in one run on real processes. Four nodes with 48 partitions shared
  one core, and 64 clients each updated 150 rows in a loop (258 tx/s). Adding two nodes moved 16 partitions (14 MiB) in 7.5
  s. No transaction failed, and no log mentions a cancellation. The simulator shows it with slower workers; [TEST9](TEST9.md) has the failed attempt.
- **Build:** the figures are from c2b5e71, on a busy machine.
- **Partial fix:** an idle witness or learner found each saturated last replica slow, so a returning peer replaced it at once and was replaced in turn. Only a live peer's
  verdict suspends a node now, and a node that is not live collects no evidence (`SaturatedGroupScenarioTest.ReplicasAreNotSuspendedInTurn`). Seed 316 of `--saturate` no longer
  alternates, but it still fails (1 of 600 seeds; before, 1 of 500): its learners need seconds to catch up, and a peer then suspends the saturated node once more.
