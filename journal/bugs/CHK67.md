# CHK67: a parent with over 18 MiB of indexed children never expired

- **Found by:** a tester (a model), as a regression of [GW180](GW180.md)'s fix.
- **Symptom:** a parent with 12,000 children of 2 KB stayed after its expiry, and a library erase failed with `kLimitExceeded`.
- **Cause:** an `ON DELETE` action fetched all columns of each child.
- **Fix:** it fetches the columns of keys, indexes and checks. The expiry of a single referenced row has a timeout of 10 s instead of 1 s.
- **Cost:** none.
- **Open:** the other limits of a dependent program still apply to a checked write: its rows, its range pages, and the rounds of a chain.
- **Test:** `DeleteActionsFetchNoLongValues`.
