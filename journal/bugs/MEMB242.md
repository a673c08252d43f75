# MEMB242: a delayed decision of a lost epoch committed half of a transaction (fixed)

- **Found by:** `tessdb_sim --seed 528`, after a change that only shifted its schedule.
- **Symptom:** a transfer was applied in one partition only, which breaks P3.
- **Trigger:** a group is sealed with the prepare of a handoff, and its decider commits afterwards. The group returns, and the decision is on its way when a cluster recovery
  discards that epoch and goes back to the seal. The message arrives after the group's second return.
- **Cause:** a participant accepted any decision that named the position of its prepare. In other groups no prepare survives a recovery, because an epoch closes only after
  its prepares are resolved. A seal keeps them, at the same positions.
- **Fix:** a participant ignores a decision whose epoch is lost. It asks again, and the decider answers with an abort.
- **Twins:** none found. An abort is final in every generation. A delayed handoff names a term before the decider's first one. A group with a seal acknowledges no decision.
- **Test:** `DelayedDecisionOfALostEpochCommitsNothing`.
