/* One view change: single-decree Paxos with the group quorum rule, an arbitrator and restarted
 * voters. The property is agreement: no two different successors are chosen.
 *
 * A request and its reply are one step. A proposer contacts any voters in any order and may stop at
 * any time, which covers every partition, loss and delay. One voter may restart with a rolled-back
 * disk, one with an empty disk, and any number without their promises to ordinary ballots.
 * view_provisional.pml covers acceptances that are not synced.
 *
 * Each variant removes one rule and must violate the property.
 * variant NO_TIE_BREAKER: a member of every group is a quorum.
 * variant NO_GROUP_COVERAGE: the arbitrator or one whole group is a quorum.
 * variant ARBITRATOR_GRANTS_TWICE: the arbitrator keeps no state.
 * variant NO_ADOPTION: a proposer ignores the proposals that voters have accepted.
 * variant EMPTY_VOTER_VOTES: a voter without its voter state takes part in a recovery round.
 * variant NO_ROLLBACK_TOLERANCE: an unverified voter counts like a verified one.
 * variant LOW_RECOVERY_BALLOT: an ordinary ballot may outrank a recovery ballot.
 */

#include "quorums.inc"

#define BALLOT_COUNT 2

#define is_recovery(ballot) ((recovery_ballots & bit_of(ballot)) != 0)

#define has_enough_responders \
  (is_recovery(ballot) -> is_recovery_quorum(responders, unverified_responders) \
                        : is_quorum(responders))

byte recovery_ballots;
byte promised[VOTER_COUNT];
byte accepted_ballot[VOTER_COUNT];
byte view_of_ballot[BALLOT_COUNT + 1];
byte unverified_voters;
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
  :: promised[voter] <= ballot ->
    promised[voter] = ballot;
    if
    :: view_of_ballot[ballot] != 0 -> accepted_ballot[voter] = ballot
    :: else -> prior = (accepted_ballot[voter] > prior -> accepted_ballot[voter] : prior)
    fi;
    if
    :: is_recovery(ballot) ->
      responders = responders | bit_of(voter);
      unverified_responders = unverified_responders | (unverified_voters & bit_of(voter))
    :: else -> responders = responders | (bit_of(voter) & ~unverified_voters)
    fi
  :: else
  fi;
#ifdef ARBITRATOR_GRANTS_TWICE
  promised[0] = 0;
  accepted_ballot[0] = 0;
#endif
  voter = 0
}

/* The proposer of ballot b prefers its own view b. */
proctype run_proposer(byte ballot) {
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
    select(voter : 0 .. 1); /* The data nodes are symmetric. */
    select(old_promise : 0 .. promised[voter]);
    select(old_acceptance : 0 .. accepted_ballot[voter]);
    promised[voter] = old_promise;
    accepted_ballot[voter] =
      (old_acceptance <= old_promise && view_of_ballot[old_acceptance] != 0 -> old_acceptance : 0);
    unverified_voters = unverified_voters | bit_of(voter);
    voter = 0;
    old_promise = 0;
    old_acceptance = 0
  }
}

/* A voter with an empty disk does not vote, which equals a voter that no proposer contacts. */
#ifdef EMPTY_VOTER_VOTES
active proctype restart_with_empty_disk() {
  byte voter;
  atomic {
    select_voter();
    promised[voter] = 0;
    accepted_ballot[voter] = 0;
    unverified_voters = unverified_voters | bit_of(voter);
    voter = 0
  }
}
#endif

/* A promise to ballot 1 excludes nothing, and a restart that loses nothing only weakens the voter's
 * votes, so neither needs a step.
 */
active proctype restart_without_promise() {
  byte voter;
  do
  :: atomic {
      select_voter();
      if
      :: promised[voter] > 1 && promised[voter] > accepted_ballot[voter] &&
         !is_recovery(promised[voter]) ->
        promised[voter] = accepted_ballot[voter];
        unverified_voters = unverified_voters | bit_of(voter)
      :: else
      fi;
      voter = 0
    }
  od
}

init {
  atomic {
    if
    :: recovery_ballots = bit_of(1) | bit_of(2)
    :: recovery_ballots = bit_of(2)
    :: recovery_ballots = 0
    fi;
#ifdef LOW_RECOVERY_BALLOT
    recovery_ballots = bit_of(1);
#endif
    run run_proposer(1);
    run run_proposer(2)
  }
}
