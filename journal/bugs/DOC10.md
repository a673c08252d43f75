# DOC10: an attempt restarts without priority when a key changes after its pre-read

- **Found by:** the developers (models), who recorded it in `journal/starvation.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** a write could starve while other clients change the unique keys or indexed columns of its rows.
- **Cause:** age orders lock conflicts, but the home does not lock its own rows. A tester's load on four nodes did not show it; a
  unit test that changes the row in every round does.
- **Fix:** after a wrong prediction, each attempt of a planned write first locks the home's keys. A dependent write that changes
  unique keys does so after eight rounds.
- **Cost:** such an attempt takes one more round trip, and other writes of the home's row wait for it.
- **Test:** `UniqueKeyTest.WriteCommitsAlthoughOthersChangeItsKeyInEveryRound`.
