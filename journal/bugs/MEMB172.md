# MEMB172: a running client does not follow a second, opposite declaration

- **Found by:** the core tester (a model).
- **Symptom:** rack B served in view 200,003 after a declaration. After the opposite one, rack A served in view 6, and a running gateway failed until its restart.
- **Cause:** a client accepted no lower view or generation. Rack A cannot know how far rack B has counted, so the cluster cannot skip beyond that.
- **Fix:** if a node serves in an earlier generation than that of a view with a declaration, the client asks for its view. It installs that
  view if the two histories have diverged and no node of its own one serves. It then drops its epochs, catalog, sessions and sequence state.
  Its pending requests fail with `kUnavailable`, or with `kOutcomeUnknown` if they may have executed.
- **Not changed:** rack A has no record of rack B's epochs, so they are `pending` for a running client as for a new one. A library of an earlier release still needs its restart.
- **Cost:** none without a declaration.
- **Tests:** `test_gateway_writes_after_the_second_declaration` and `test_gateway_drops_the_state_of_a_history_with_higher_numbers`, which fail without the fix.
