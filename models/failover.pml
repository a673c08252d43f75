/* Automatic failover. It extends standby.pml, whose Paxos instance is reduced here to its promises.
 * The primary is one process, the standby has three, and one of their disks is replaced. Two
 * observers run: the second one may be the restart of the first, which keeps nothing. Every message
 * can be late or lost, and an observer may start a failover at any time. A lease lasts one commit.
 *
 * The properties are that
 *   - the primary commits nothing once a promotion is chosen;
 *   - a promotion loses at most MAX_LOSS commits.
 *
 * Each variant removes one rule and must violate a property.
 * variant RENEWS_OWN_LEASE: an armed primary commits without a lease from the standby.
 * variant SKIPS_LEASE_WAIT: the observer does not wait for the leases to end.
 * variant LEASE_WHILE_LAGGING: the primary accepts a lease although the standby is stale.
 * variant SKIPS_CONFIRMATION: the observer uses a term in which it has not seen the standby fresh.
 * variant PROMOTES_AFTER_RELEASE: the observer decides on a term that it has released.
 * variant RELEASES_AFTER_DECISION: the observer releases a term on which it has decided.
 * variant ANY_OBSERVER_RELEASES: the primary accepts a release from another observer than the term's.
 * variant PROMISE_IGNORES_RELEASE: a process promises although it has released the term.
 * variant FROZEN_VOTER_RELEASES: a process releases a term after its promise.
 * variant RELEASES_WITH_ONE_VOTE: one process of the standby releases a term.
 * variant RELEASE_NOT_CONFIRMED: a supervisor does not check that the releases held at one time.
 * variant ADMISSION_FORGETS_RELEASE: a process with an empty disk does not adopt the released term.
 * variant UNFREEZES_AT_REQUEST: a process withdraws its promise before the term is released.
 */

#define PROCESS_COUNT 3
#define LAST_TERM 2
#define MAX_FRESH_LAG 1
#define MAX_LOSS 2
#define is_in(set, node) (((set) & (1 << (node))) != 0)
#define is_majority(set) ((set) == 3 || (set) >= 5)
#define list_if(condition, node) ((condition) -> 1 << (node) : 0)
#define is_unfrozen(node) (is_voter[node] && !is_frozen[node])
#define list_unfrozen() \
  (list_if(is_unfrozen(0), 0) | list_if(is_unfrozen(1), 1) | list_if(is_unfrozen(2), 2))
#define get_observer(term) (is_observer_replaced && (term) == 2 -> 1 : 0)

/* The primary. `lag` counts the commits that are not protected. */
byte term, lag, requested_term;
bool is_armed, is_observer_replaced, has_lease;
bool is_lease_sent, is_release_sent;
byte release_votes;

/* The standby. */
bool is_voter[PROCESS_COUNT] = true;
bool is_frozen[PROCESS_COUNT], is_disk_replaced;
byte voted_release[PROCESS_COUNT];
byte failover_term; /* Of all promises. */
byte admission_votes, admission_release;
bool is_promoted;

/* The observers. */
byte confirmed_term[2], released_term[2], decided_term[2];

inline disarm() { is_armed = false; is_release_sent = false; release_votes = 0 }

active proctype run_primary() {
  do
  :: atomic {
#ifdef RENEWS_OWN_LEASE
      term <= LAST_TERM ->
#else
      !is_armed || has_lease ->
#endif
      assert(!is_promoted);
      has_lease = false;
      is_lease_sent = false;
      lag = (lag > MAX_LOSS -> lag : lag + 1)
    }
  :: atomic {
#ifdef LEASE_WHILE_LAGGING
      is_lease_sent ->
#else
      is_lease_sent && lag <= MAX_FRESH_LAG ->
#endif
      has_lease = true;
      is_lease_sent = false
    }
  /* The view that arms a term may be chosen long after the leader has seen the standby fresh. */
  :: atomic {
      !is_armed && term < LAST_TERM ->
      term++;
      is_armed = true;
      if
      :: term == 2 -> is_observer_replaced = true
      :: skip
      fi
    }
  :: atomic { is_armed -> requested_term = term }
  :: atomic { is_release_sent -> disarm() }
  :: atomic { is_armed && released_term[get_observer(term)] == term -> disarm() }
#ifdef ANY_OBSERVER_RELEASES
  :: atomic { is_armed && released_term[1 - get_observer(term)] == term -> disarm() }
#endif
  od
}

#ifdef FROZEN_VOTER_RELEASES
#define may_release(node) is_voter[node]
#else
#define may_release(node) is_unfrozen(node)
#endif
#ifdef UNFREEZES_AT_REQUEST
#define get_ended_term() requested_term
#else
#define get_ended_term() (is_armed -> term - 1 : term)
#endif
#define run_voter(node) \
  :: d_step { \
      is_frozen[node] && get_ended_term() >= failover_term -> \
      is_frozen[node] = false; \
      voted_release[node] = get_ended_term() \
    } \
  :: d_step { may_release(node) -> voted_release[node] = requested_term } \
  :: d_step { is_armed && voted_release[node] == term -> release_votes = release_votes | (1 << node) } \
  :: d_step { \
      is_unfrozen(node) && !is_voter[1] -> \
      admission_votes = admission_votes | (1 << node); \
      admission_release = \
          (voted_release[node] > admission_release -> voted_release[node] : admission_release) \
    }

active proctype run_standby() {
  do
  run_voter(0)
  run_voter(1)
  run_voter(2)
  :: d_step { is_majority(list_unfrozen()) -> lag = 0 }
  :: d_step { is_majority(list_unfrozen()) -> is_lease_sent = true }
#if defined(RELEASES_WITH_ONE_VOTE)
  :: d_step { release_votes != 0 -> is_release_sent = true }
#elif defined(RELEASE_NOT_CONFIRMED)
  :: d_step { is_majority(release_votes) -> is_release_sent = true }
#else
  :: d_step {
      is_majority(release_votes) && (!is_in(release_votes, 1) || voted_release[1] == term) ->
      is_release_sent = true
    }
#endif
  :: d_step {
      !is_disk_replaced ->
      is_disk_replaced = true;
      is_voter[1] = false;
      is_frozen[1] = false;
      voted_release[1] = 0
    }
  :: d_step {
      is_majority(admission_votes) ->
      is_voter[1] = true;
#ifndef ADMISSION_FORGETS_RELEASE
      voted_release[1] = admission_release;
#endif
      admission_votes = 0;
      admission_release = 0
    }
  od
}

#ifdef SKIPS_CONFIRMATION
#define may_confirm() true
#else
#define may_confirm() (lag <= MAX_FRESH_LAG)
#endif
#ifdef RELEASES_AFTER_DECISION
#define is_undecided(self) (requested_term > 0)
#else
#define is_undecided(self) (requested_term > decided_term[self])
#endif

/* The part of the observers that answers the primary. */
active proctype watch_primary() {
  do
  :: d_step { is_armed && may_confirm() -> confirmed_term[get_observer(term)] = term }
  :: d_step { is_undecided(0) -> released_term[0] = requested_term }
  :: d_step { is_undecided(1) -> released_term[1] = requested_term }
  od
}

active proctype fail_over() {
  bit self;
  byte node, promises;
  atomic {
    if
    :: confirmed_term[0] != 0 -> self = 0
    :: confirmed_term[1] != 0 -> self = 1
    fi;
    failover_term = confirmed_term[self]
  }
  do
  :: atomic {
      !is_majority(promises) ->
      select(node : 0 .. PROCESS_COUNT - 1);
      if
#ifdef PROMISE_IGNORES_RELEASE
      :: is_voter[node] ->
#else
      :: is_voter[node] && voted_release[node] < failover_term ->
#endif
        is_frozen[node] = true;
        promises = promises | (1 << node)
      :: else
      fi;
      node = 0
    }
  :: is_majority(promises) -> break
  od;
  !is_in(promises, 1) || is_frozen[1]; /* The second round of promises. */
#ifdef PROMOTES_AFTER_RELEASE
  decided_term[self] = failover_term;
#else
  atomic { released_term[self] < failover_term -> decided_term[self] = failover_term }
#endif
  atomic {
#ifndef SKIPS_LEASE_WAIT
    has_lease = false;
    is_lease_sent = false
#else
    skip
#endif
  }
  atomic {
    is_promoted = true;
    assert(lag <= MAX_LOSS)
  }
}
