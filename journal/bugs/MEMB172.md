# MEMB172: a running client does not follow a second, opposite declaration (open)

- **Found by:** the core tester (a model).
- **Symptom:** rack B served in view 200,003 after a declaration. After the opposite one, rack A served in view 6, and a running gateway failed until its restart.
- **Cause:** a client accepts no lower view or generation.
- **No fix in the cluster:** rack A cannot know how far rack B has counted, and no skip makes each side higher than the other.
  A client would have to drop its sessions, epochs, catalog and row versions, which is what its restart does; that was not built.
- **Test:** `tests/known_issues/test_declarations.py`.
