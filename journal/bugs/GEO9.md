# GEO9: a former primary with retiring nodes can never become the standby

- **Found by:** the sites tester (a model).
- **Cause:** `standby create` refused a site with a resize under way, and a fenced site cannot complete one. A switchover noticed that only after its promotion.
- **Fix:** a switchover is refused beforehand. `standby create`, which a promotion still needs, leaves the retiring nodes out, and assigns the partitions anew if those had any.
- **Cost:** such a standby copies the partitions that have changed their group.
- **Test:** `test_primary_that_is_lost_during_a_resize_becomes_the_standby`.
