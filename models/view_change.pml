/* One view change: single-decree Paxos with the group quorum rule, an arbitrator and restarted
 * voters. The property is agreement: no two different successors are chosen.
 *
 * The voters are the arbitrator (bit 0) and two groups of two nodes (bits 1-2 and 3-4). A request
 * and its reply are one step. A proposer contacts any voters in any order and may stop at any time,
 * which covers every partition, loss and delay. One voter may restart with a rolled-back disk, and
 * one with an empty disk.
 *
 * Each variant removes one rule and must violate the property.
 * variant NO_TIE_BREAKER: a member of every group is a quorum.
 * variant NO_GROUP_COVERAGE: the arbitrator or one whole group is a quorum.
 * variant ARBITRATOR_GRANTS_TWICE: the arbitrator keeps no state.
 * variant NO_ADOPTION: a proposer ignores the proposals that voters have accepted.
 * variant EMPTY_VOTER_VOTES: a voter without its voter state takes part in a recovery round.
 * variant NO_ROLLBACK_TOLERANCE: an unverified voter counts like a verified one.
 */

#define VOTER_COUNT 5
#define BALLOT_COUNT 2
#define ARBITRATOR 1
#define GROUP_0 6
#define GROUP_1 24
#define ALL_VOTERS 31

#define bit_of(voter) (1 << (voter))
#define contains_all(set, subset) (((set) & (subset)) == (subset))

#ifdef NO_GROUP_COVERAGE
#define covers_groups(set) true
#else
#define covers_groups(set) (((set) & GROUP_0) && ((set) & GROUP_1))
#endif

#ifdef NO_TIE_BREAKER
#define breaks_tie(set) true
#else
#define breaks_tie(set) \
  (((set) & ARBITRATOR) || contains_all(set, GROUP_0) || contains_all(set, GROUP_1))
#endif

#define is_quorum(set) (covers_groups(set) && breaks_tie(set))

/* The responders intersect every quorum even without `voter`, if that voter is unverified. */
#ifdef NO_ROLLBACK_TOLERANCE
#define tolerates_rollback(voter) true
#else
#define tolerates_rollback(voter) \
  (!(unverified_responders & bit_of(voter)) || \
   !is_quorum((ALL_VOTERS & ~responders) | bit_of(voter)))
#endif

#define has_enough_responders \
  (is_quorum(responders) && tolerates_rollback(0) && tolerates_rollback(1) && \
   tolerates_rollback(2) && tolerates_rollback(3) && tolerates_rollback(4))

byte promised[VOTER_COUNT];
byte accepted_ballot[VOTER_COUNT];
byte view_of_ballot[BALLOT_COUNT + 1];
byte unverified_voters;
byte abstaining_voters;
byte chosen_view;

inline select_voter() {
  if
  :: voter = 0
  :: voter = 1
  :: voter = 2
  :: voter = 3
  :: voter = 4
  fi
}

/* Phase 2 has started once the ballot has a view. */
inline request_vote() {
  select_voter();
  if
  :: !(abstaining_voters & bit_of(voter)) && promised[voter] <= ballot ->
    promised[voter] = ballot;
    if
    :: view_of_ballot[ballot] != 0 -> accepted_ballot[voter] = ballot
    :: else -> prior = (accepted_ballot[voter] > prior -> accepted_ballot[voter] : prior)
    fi;
    responders = responders | bit_of(voter);
    unverified_responders = unverified_responders | (unverified_voters & bit_of(voter))
  :: else
  fi;
#ifdef ARBITRATOR_GRANTS_TWICE
  promised[0] = 0;
  accepted_ballot[0] = 0;
#endif
  voter = 0
}

/* The proposer of ballot b prefers its own view b. */
active [BALLOT_COUNT] proctype run_proposer() {
  byte ballot = _pid + 1;
  byte voter, prior, responders, unverified_responders;
  do
  :: atomic { request_vote() }
  :: atomic {
      view_of_ballot[ballot] == 0 && has_enough_responders ->
#ifdef NO_ADOPTION
      prior = 0;
#endif
      view_of_ballot[ballot] = (prior == 0 -> ballot : view_of_ballot[prior]);
      prior = 0;
      responders = 0;
      unverified_responders = 0
    }
  :: atomic {
      view_of_ballot[ballot] != 0 && has_enough_responders ->
      assert(chosen_view == 0 || chosen_view == view_of_ballot[ballot]);
      chosen_view = view_of_ballot[ballot];
      responders = 0;
      unverified_responders = 0;
      break
    }
  od
}

active proctype restart_with_old_disk() {
  byte voter, old_promise, old_acceptance;
  atomic {
    select_voter();
    select(old_promise : 0 .. promised[voter]);
    select(old_acceptance : 0 .. accepted_ballot[voter]);
    promised[voter] = old_promise;
    accepted_ballot[voter] =
      (old_acceptance <= old_promise && view_of_ballot[old_acceptance] != 0 -> old_acceptance : 0);
    unverified_voters = unverified_voters | bit_of(voter);
    old_promise = 0;
    old_acceptance = 0
  }
}

active proctype restart_with_empty_disk() {
  byte voter;
  atomic {
    select_voter();
    promised[voter] = 0;
    accepted_ballot[voter] = 0;
#ifdef EMPTY_VOTER_VOTES
    unverified_voters = unverified_voters | bit_of(voter)
#else
    abstaining_voters = bit_of(voter)
#endif
  }
}
