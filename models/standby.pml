/* A standby of one group (nodes 1 and 2) and its arbitrator 0, and a primary that is one process.
 * Two operators may promote at once, and one of them may instead switch over. One disk of the standby
 * is replaced, and the primary may restart at any time. An operator reaches a running primary: the
 * documentation makes that, or its stop, a condition of a promotion.
 *
 * The properties are that
 *   - all chosen promotions are the same one, and it has every protected epoch;
 *   - a switchover has every epoch in which the primary has committed;
 *   - the primary commits nothing once a promotion is chosen.
 *
 * Each variant removes one rule and must violate a property.
 * variant PROTECTS_WITH_ONE_VOTE: one synced watermark protects an epoch.
 * variant FROZEN_VOTER_CONTINUES: a process raises its watermark after its promise.
 * variant ADMITS_WITHOUT_MAJORITY: a process with an empty disk votes at once.
 * variant PROMISES_NOT_CONFIRMED: an operator does not check that its promises held at one time.
 * variant IGNORES_ACCEPTED_VIEW: an operator proposes its own view although one is accepted.
 * variant SERVES_WITHOUT_LEASE: a restarted primary serves at once.
 * variant LEASE_FROM_ONE_PROCESS: one process that is not frozen grants a lease.
 * variant FENCES_BEFORE_FREEZE: the operator contacts the primary only before the promises.
 * variant SWITCHES_WHILE_SERVING: the primary commits during a switchover.
 */

#define PROCESS_COUNT 3
#define LAST_EPOCH 2
#define NO_VALUE 0
#define is_in(set, node) (((set) & (1 << (node))) != 0)
#define is_majority(set) ((set) == 3 || (set) >= 5)
#define is_unfrozen(node) (is_voter[node] && promised[node] == 0)
#define has_synced(node, epoch) (watermark[node] >= (epoch) -> 1 << (node) : 0)
#define list_synced(epoch) (has_synced(0, epoch) | has_synced(1, epoch) | has_synced(2, epoch))
/* A view is its epoch and its operator, because two operators list different processes. */
#define make_view(epoch, ballot) ((epoch) * 4 + (ballot))
#define get_view_epoch(view) ((view) / 4)

/* The primary. */
byte committed_epoch = 1;
bool is_running = true, has_lease = true, is_fenced, is_switching;
byte lease_votes; /* The processes that were not frozen after its start. */

/* The standby. An epoch is on a disk of the group before it is announced as the watermark. */
byte announced_watermark = 1, protected_epoch = 1;
byte watermark[PROCESS_COUNT] = 1;
bool is_voter[PROCESS_COUNT] = true;
byte promised[PROCESS_COUNT], accepted_ballot[PROCESS_COUNT], accepted_view[PROCESS_COUNT];
bool is_disk_replaced;
byte admission_votes; /* The processes that were not frozen after that replacement. */
byte chosen_view = NO_VALUE;

inline check_promotion() {
  assert(chosen_view == NO_VALUE || get_view_epoch(chosen_view) >= protected_epoch)
}

inline fence_primary() { is_fenced = is_fenced || is_running }

active proctype run_primary() {
  do
  :: atomic {
#ifdef SWITCHES_WHILE_SERVING
      is_running && has_lease && !is_fenced ->
#else
      is_running && has_lease && !is_fenced && !is_switching ->
#endif
      assert(chosen_view == NO_VALUE);
      committed_epoch = (committed_epoch < LAST_EPOCH -> committed_epoch + 1 : committed_epoch)
    }
  /* The fence may not have reached a view yet. */
  :: atomic { is_running -> is_running = false; has_lease = false; is_fenced = false; lease_votes = 0 }
  :: atomic {
      !is_running ->
      is_running = true;
#ifdef SERVES_WITHOUT_LEASE
      has_lease = true
#endif
    }
#ifdef LEASE_FROM_ONE_PROCESS
  :: atomic { lease_votes != 0 -> has_lease = true; lease_votes = 0 }
#else
  :: atomic { is_majority(lease_votes) -> has_lease = true; lease_votes = 0 }
#endif
  od
}

active proctype run_standby() {
  byte node;
  do
  :: atomic {
      select(node : 0 .. PROCESS_COUNT - 1);
      if
      :: node == 0 -> announced_watermark = committed_epoch
#ifdef FROZEN_VOTER_CONTINUES
      :: is_voter[node] -> watermark[node] = announced_watermark
#else
      :: is_unfrozen(node) -> watermark[node] = announced_watermark
#endif
#ifdef PROTECTS_WITH_ONE_VOTE
      :: list_synced(announced_watermark) != 0 ->
#else
      :: is_majority(list_synced(announced_watermark)) ->
#endif
        protected_epoch = announced_watermark;
        check_promotion()
      :: is_unfrozen(node) && is_running && !has_lease -> lease_votes = lease_votes | (1 << node)
      :: node == 1 && !is_disk_replaced ->
        is_disk_replaced = true;
        is_voter[1] = false;
        watermark[1] = 0;
        promised[1] = 0;
        accepted_ballot[1] = 0;
        accepted_view[1] = NO_VALUE
      :: is_unfrozen(node) && !is_voter[1] -> admission_votes = admission_votes | (1 << node)
#ifdef ADMITS_WITHOUT_MAJORITY
      :: !is_voter[1] -> is_voter[1] = true; admission_votes = 0
#else
      :: is_majority(admission_votes) ->
        is_voter[1] = true;
        watermark[1] = announced_watermark;
        admission_votes = 0
#endif
      :: else
      fi;
      node = 0
    }
  od
}

proctype run_operator(byte ballot) {
  byte node, promises, votes, last_ballot, view, epoch;
  bool is_switchover;
  if
  :: atomic { ballot == 1 && is_running -> is_switchover = true; is_switching = true; epoch = committed_epoch }
    atomic { protected_epoch >= epoch -> epoch = 0 }
  :: atomic {
      !(is_running && has_lease) ->
#ifdef FENCES_BEFORE_FREEZE
      fence_primary()
#else
      skip
#endif
    }
  fi;
  do
  :: atomic {
      !is_majority(promises) ->
      select(node : 0 .. PROCESS_COUNT - 1);
      if
      :: is_voter[node] && promised[node] <= ballot ->
        promised[node] = ballot;
        promises = promises | (1 << node);
        epoch = (watermark[node] > epoch -> watermark[node] : epoch);
#ifndef IGNORES_ACCEPTED_VIEW
        view = (accepted_ballot[node] > last_ballot -> accepted_view[node] : view);
#endif
        last_ballot = (accepted_ballot[node] > last_ballot -> accepted_ballot[node] : last_ballot)
      :: else
      fi;
      node = 0
    }
  :: is_majority(promises) -> break
  od;
  /* A second round shows that no disk was replaced between the promises. */
#ifndef PROMISES_NOT_CONFIRMED
  !is_in(promises, 1) || promised[1] == ballot;
#endif
  atomic {
#ifndef FENCES_BEFORE_FREEZE
    fence_primary();
#endif
    view = (view == NO_VALUE -> make_view(epoch, ballot) : view);
    epoch = 0;
    promises = 0;
    last_ballot = 0
  }
  do
  :: atomic {
      !is_majority(votes) ->
      select(node : 0 .. PROCESS_COUNT - 1);
      if
      :: is_voter[node] && promised[node] == ballot ->
        accepted_ballot[node] = ballot;
        accepted_view[node] = view;
        votes = votes | (1 << node)
      :: else
      fi;
      node = 0
    }
  :: is_majority(votes) -> break
  od;
  atomic {
    assert(chosen_view == NO_VALUE || chosen_view == view);
    chosen_view = view;
    check_promotion();
    assert(!is_switchover || view % 4 != ballot || get_view_epoch(view) >= committed_epoch)
  }
}

init {
  atomic {
    run run_operator(1);
    run run_operator(2)
  }
}
