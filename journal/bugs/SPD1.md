# SPD1: two `charging` generators that start together report wrong answers

- **Found by:** a developer (a model), while measuring round trips.
- **Symptom:** without `--start-at`, 50 of 7,486 transactions counted as wrong. With it, none does.
- **Cause, from reading:** the first generator scans the open sessions after it has registered. It then also takes those that the second has just opened, and both change them.
- **Open.** A scan before the registration would fix it, but every generator that starts at that time would scan all sessions.
- **Test:** none.
