/* The retirement of a group. View 1 has the groups {0, 1} and {2, 3} and the arbitrator 4. View 2
 * removes the second group, and view 3 lets its processes exit. view_change.pml covers the choice of
 * a view, so here a view is chosen once a quorum has synced its acceptance.
 *
 * The property is that after a power loss and the loss of one further disk, the remaining processes
 * are a quorum of the latest view that one of them has synced as chosen.
 *
 * The variant removes the rule and must violate the property.
 * variant EXITS_AT_REMOVAL: a removed node exits as soon as it learns of view 2.
 */

#define PROCESS_COUNT 5
#define is_in(set, node) (((set) & (1 << (node))) != 0)
#define has_all(set, members) (((set) & (members)) == (members))
#define is_first_quorum(set) \
  (((set) & 3) && ((set) & 12) && (is_in(set, 4) || has_all(set, 3) || has_all(set, 12)))
#define is_later_quorum(set) (((set) & 3) && (is_in(set, 4) || has_all(set, 3)))

#ifdef EXITS_AT_REMOVAL
#define EXIT_VIEW 2
#else
#define EXIT_VIEW 3
#endif

byte chosen = 1;
byte synced[PROCESS_COUNT] = 1;
byte running = 31;

/* These are 0 between two steps. */
byte node, other, latest, remaining;

active proctype run_cluster() {
  do
  :: atomic {
      select(node : 0 .. PROCESS_COUNT - 1);
      if
      :: chosen == 1 -> chosen = 2
      :: chosen == 2 && synced[0] == 2 && synced[1] == 2 && synced[4] == 2 -> chosen = 3
      :: is_in(running, node) -> synced[node] = chosen
      :: is_in(12, node) && synced[node] >= EXIT_VIEW -> running = running & ~(1 << node)
      :: remaining = running & ~(1 << node);
        for (other : 0 .. PROCESS_COUNT - 1) {
          latest = (is_in(remaining, other) && synced[other] > latest -> synced[other] : latest)
        }
        assert((latest == 1 -> is_first_quorum(remaining) : is_later_quorum(remaining)))
      fi;
      node = 0;
      other = 0;
      latest = 0;
      remaining = 0
    }
  od
}
