# EXT30: a dial stays at a silent address of a name

- **Found by:** the tester of the fixes (a model). The fix of EXT9 caused it.
- **Symptom:** after a rejecting split, a node stayed suspended if each name had a silent second address.
- **Cause:** workers reset the link to a silent peer more often than `connect_timeout`, and a cancelled attempt did not count
  as a failure of its address.
- **Fix:** it counts once it has had no answer for 50 ms. A connection in either direction ends the search.
- **Cost:** none.
- **Test:** `test_node_rejoins_although_each_name_has_a_silent_address`. It fails without the fix.
