/* Two groups in two racks, and the arbitrator as a witness. The properties are:
 * - no two disjoint sets of processes are quorums of one view;
 * - any two of the three failure domains have every acknowledged record;
 * - any two failure domains are a quorum, unless a process has been drained;
 * - a primary commits only if it has every acknowledged record.
 *
 * Choosing a view is one step, which view_change.pml refines. Processes install it later, so a
 * deposed primary keeps trying to commit. Only the log of group 0 is modelled, as its length.
 * promotion.pml and witness_log.pml cover terms, uncommitted records and former witnesses.
 *
 * Each variant removes one rule and must violate a property.
 * variant INCOMPLETE_WITNESSES: the live node of the other group witnesses, not the arbitrator.
 * variant NO_ABSENT_VOTERS: a suspended node does not vote.
 * variant HALF_IS_ENOUGH: all voters of half of the groups are a quorum.
 * variant FETCH_BEFORE_INSTALL: a witness answers a promoted node before it has installed the view.
 * variant PROMOTION_ADDS_NO_WITNESS: a promotion keeps only the rest of an incomplete group.
 */

#include "quorums.inc"

#define MAX_VIEW 4
#define MAX_RECORD_COUNT 3
#define RACK_0 10
#define RACK_1 20

byte view;
byte live;      /* Of the latest view. */
byte witnesses; /* Of group 0 in the latest view. */
byte ack_set[MAX_VIEW + 1];
byte primary[MAX_VIEW + 1];
byte installed[VOTER_COUNT];
byte record_count[VOTER_COUNT];
byte acknowledged_count;
byte omitted_voters;
byte log_sources; /* While a promoted node has not fetched the log: the witnesses that have it. */
byte index;

#ifdef NO_ABSENT_VOTERS
#define voters live
#else
#define voters ((GROUP_0 | GROUP_1) & ~omitted_voters)
#endif

#ifdef HALF_IS_ENOUGH
#define has_whole_groups(set) \
  (contains_all(set, voters & GROUP_0) || contains_all(set, voters & GROUP_1))
#else
#define has_whole_groups(set) contains_all(set, voters)
#endif

#ifdef INCOMPLETE_WITNESSES
#define best_witnesses (live & GROUP_1)
#else
#define best_witnesses (contains_all(live, GROUP_1) -> GROUP_1 : ARBITRATOR)
#endif

/* Unless the arbitrator is a witness, those of group 1 are the live nodes of group 0. */
#define other_ack_set (contains_all(live, GROUP_1) -> GROUP_1 : live)

#define is_view_quorum(set) \
  ((witnesses & ARBITRATOR) -> \
    ((((set) & ARBITRATOR) && ((set) & voters)) || has_whole_groups(set)) : \
    (((set) & ack_set[view]) && ((set) & other_ack_set) && \
     (((set) & ARBITRATOR) || contains_all(set, ack_set[view]) || contains_all(set, other_ack_set))))

#define select_if(process, condition) ((condition) -> bit_of(process) : 0)
#define has_records(process) select_if(process, record_count[process] >= acknowledged_count)
#define log_holders \
  (has_records(0) | has_records(1) | has_records(2) | has_records(3) | has_records(4))
#define uses(process, number) select_if(process, installed[process] == (number))
#define users(number) \
  (uses(0, number) | uses(1, number) | uses(2, number) | uses(3, number) | uses(4, number))

inline finish_view(next_primary) {
  if
  :: log_sources != 0 ->
#ifdef PROMOTION_ADDS_NO_WITNESS
    witnesses = log_sources
#else
    witnesses = log_sources | best_witnesses
#endif
  :: else -> witnesses = (contains_all(live, GROUP_0) -> 0 : best_witnesses)
  fi;
  omitted_voters = omitted_voters & ~live;
  primary[view + 1] = next_primary;
  view++;
  ack_set[view] = (live & GROUP_0) | witnesses
}

inline promote_node(node) {
  live = live ^ GROUP_0;
  if
  :: contains_all(live, GROUP_1) -> live = live & ~bit_of(4)
  :: true
  fi;
  log_sources = witnesses & (live | ARBITRATOR);
  finish_view(node)
}

/* Any node can be silent or drained, so the planner may do each of these at any time. */
inline change_view(node, peer) {
  if
  :: contains_all(live, bit_of(node) | bit_of(peer)) ->
    live = live & ~bit_of(node);
    finish_view((node <= 2 -> peer : primary[view]))
  :: !(live & bit_of(node)) && node > 2 ->
    live = live | bit_of(node);
    finish_view(primary[view])
  :: !(live & bit_of(node)) && node <= 2 && installed[peer] == view ->
    /* The primary requires the learner before a view admits it. */
    ack_set[view] = ack_set[view] | bit_of(node);
    record_count[node] = record_count[peer];
    live = live | bit_of(node);
    finish_view(peer)
  :: !(live & bit_of(node)) && node <= 2 && installed[peer] == view &&
     contains_all(log_holders, witnesses) ->
    /* The former witnesses have been released. */
    promote_node(node)
  :: !(live & bit_of(node)) ->
    omitted_voters = omitted_voters | bit_of(node);
    finish_view(primary[view])
  :: else
  fi
}

inline run_process(process) {
  if
  :: installed[process] < view -> installed[process]++
  :: process == primary[installed[process]] && acknowledged_count < MAX_RECORD_COUNT &&
     (log_sources == 0 || installed[process] < view) &&
     contains_all(users(installed[process]), ack_set[installed[process]]) ->
    assert(record_count[process] == acknowledged_count);
    acknowledged_count++;
    for (index : 0 .. VOTER_COUNT - 1) {
      record_count[index] =
        ((ack_set[installed[process]] & bit_of(index)) -> acknowledged_count : record_count[index])
    }
#ifdef FETCH_BEFORE_INSTALL
  :: log_sources & bit_of(process) ->
#else
  :: (log_sources & bit_of(process)) && installed[process] == view ->
#endif
    record_count[primary[view]] = record_count[process];
    log_sources = 0
  :: else
  fi
}

inline check_properties() {
  for (index : 0 .. ALL_VOTERS / 2) {
    assert(!(is_view_quorum(index) && is_view_quorum(ALL_VOTERS & ~index)))
  }
  index = 0;
  assert((log_holders & ~RACK_0) && (log_holders & ~RACK_1) && (log_holders & ~ARBITRATOR));
  assert(omitted_voters != 0 ||
         (is_view_quorum(ALL_VOTERS & ~RACK_0) && is_view_quorum(ALL_VOTERS & ~RACK_1) &&
          is_view_quorum(ALL_VOTERS & ~ARBITRATOR)))
}

init {
  live = GROUP_0 | GROUP_1;
  ack_set[0] = GROUP_0;
  primary[0] = 1;
  do
  :: atomic {
      if
      :: view < MAX_VIEW && log_sources == 0 ->
        if
        :: true -> change_view(1, 2)
        :: true -> change_view(2, 1)
        :: true -> change_view(3, 4)
        :: true -> change_view(4, 3)
        fi
      :: true -> run_process(0)
      :: true -> run_process(1)
      :: true -> run_process(2)
      :: true -> run_process(3)
      :: true -> run_process(4)
      fi;
      d_step { check_properties() }
    }
  od
}
