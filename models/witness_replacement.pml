/* The witnesses of one suspended node, while views replace them. view_witnesses.pml covers terms and
 * fencing, so here a view change and a commit are one step each, and a log is a set of records.
 *
 * The witnesses alternate between two groups: nodes 0 and 1, and nodes 2 and 3. Any of them may lose
 * its memory, be failed and be admitted again. The property (P1) is: while each of these groups has
 * a listed node with its memory, a promotion finds every committed record.
 *
 * Each variant removes one rule and must violate the property.
 * variant FETCHES_ONLY_CURRENT_SET: a promotion ignores the former witnesses.
 * variant FORMER_GROUP_ADMITS: the group of former witnesses admits a new node.
 */

#define WITNESS_COUNT 4
#define MAX_SET_COUNT 3
#define MAX_RECORD_COUNT 3

#define bit_of(index) (1 << (index))
#define is_in(set, node) (((set) & bit_of(node)) != 0)
#define group_of_set(index) (3 << 2 * ((index) % 2))
#define log_of(index, node) logs[(index) * WITNESS_COUNT + (node)]

#ifdef FORMER_GROUP_ADMITS
#define may_admit(node) (!is_in(group_of_set(current), node))
#else
#define may_admit(node) (current == 0 && !is_in(group_of_set(0), node))
#endif

#ifdef FETCHES_ONLY_CURRENT_SET
#define first_fetched_set current
#else
#define first_fetched_set 0
#endif

byte listed = 15;
byte intact = 15;
byte members[MAX_SET_COUNT];
byte current;
byte logs[MAX_SET_COUNT * WITNESS_COUNT];
byte record_count;

/* These are 0 between two steps. */
byte index, node, fetched;

inline commit_record() {
  for (node : 0 .. WITNESS_COUNT - 1) {
    log_of(current, node) =
      log_of(current, node) | (is_in(members[current], node) -> bit_of(record_count) : 0)
  }
  record_count++
}

inline fail_node() {
  listed = listed & ~bit_of(node);
  for (index : 0 .. current) {
    members[index] = members[index] & ~bit_of(node);
    log_of(index, node) = 0
  }
}

inline check_promotion() {
  for (index : first_fetched_set .. current) {
    assert(members[index] & intact);
    do
    :: is_in(members[index] & intact, node) -> break
    :: else -> node = (node + 1) % WITNESS_COUNT
    od;
    fetched = fetched | log_of(index, node)
  }
  assert(fetched == bit_of(record_count) - 1)
}

active proctype run_views() {
  members[0] = group_of_set(0);
  do
  :: atomic {
      select(node : 0 .. WITNESS_COUNT - 1);
      if
      :: record_count < MAX_RECORD_COUNT && !(members[current] & ~intact) -> commit_record()
      :: current + 1 < MAX_SET_COUNT ->
        current++;
        members[current] = listed & group_of_set(current)
      :: is_in(listed, node ^ 1) -> fail_node()
      :: !is_in(listed, node) && may_admit(node) ->
        listed = listed | bit_of(node);
        intact = intact | bit_of(node)
      :: intact = intact & ~bit_of(node)
      :: (listed & intact & group_of_set(0)) && (listed & intact & group_of_set(1)) ->
        check_promotion()
      fi;
      index = 0;
      node = 0;
      fetched = 0
    }
  od
}
