/* One view change after orderly exits. The property is agreement, as in view_change.pml.
 *
 * Each voter may exit at any time, and its successor then votes as an unverified voter that has all
 * votes of the listed process. One successor may restart with a copy of its directory that was made
 * after the exit, which lacks its own votes. Voter 1 is the leader. Each phase of a ballot is one step.
 *
 * Each variant removes one rule and must violate the property.
 * variant NO_LEADER_RULE: the arbitrator's successor and one successor of each group suffice.
 * variant NO_ARBITRATOR_RULE: every quorum with the leader's successor suffices.
 * variant VOTES_AFTER_EXIT: a process still votes after it has saved its state.
 */

#include "quorums.inc"

#define LEADER 2

#ifdef NO_LEADER_RULE
#define shares_voters(set, unverified) ((set) & ARBITRATOR)
#elif defined(NO_ARBITRATOR_RULE)
#define shares_voters(set, unverified) ((set) & LEADER)
#else
#define shares_voters(set, unverified) \
  (((set) & ARBITRATOR) && (!((unverified) & ARBITRATOR) || ((set) & LEADER)))
#endif

#define is_recovery(ballot) ((recovery_ballots & bit_of(ballot)) != 0)
#define has_enough_responders \
  (is_recovery(ballot) -> \
     (is_recovery_quorum(responders, exited_voters) || \
      (is_quorum(responders) && shares_voters(responders, exited_voters))) \
   : is_quorum(responders & ~exited_voters))

byte recovery_ballots;
byte promised[VOTER_COUNT];
byte accepted_ballot[VOTER_COUNT];
byte view_of_ballot[3];
byte exited_voters;
byte chosen_view;

/* These are 0 between two steps. */
byte contacted, voter, responders, prior;

inline select_voters() {
  if
  :: contacted = 0
  :: contacted = ARBITRATOR
  fi;
  if
  :: contacted = contacted | 2
  :: contacted = contacted | 4
  :: contacted = contacted | GROUP_0
  fi;
  if
  :: contacted = contacted | 8
  :: contacted = contacted | 16
  :: contacted = contacted | GROUP_1
  fi
}

/* One phase. It contacts a node of each group, and may still find no quorum. */
inline request_votes() {
  select_voters();
  d_step {
    for (voter : 0 .. VOTER_COUNT - 1) {
      if
      :: (contacted & bit_of(voter)) && promised[voter] <= ballot ->
        promised[voter] = ballot;
        if
        :: view_of_ballot[ballot] != 0 -> accepted_ballot[voter] = ballot
        :: else -> prior = (accepted_ballot[voter] > prior -> accepted_ballot[voter] : prior)
        fi;
        responders = responders | bit_of(voter)
      :: else
      fi
    }
    skip
  }
}

inline clear_temporaries() {
  contacted = 0;
  voter = 0;
  responders = 0;
  prior = 0
}

/* The proposer of ballot b prefers its own view b. */
proctype run_proposer(byte ballot) {
  atomic {
    request_votes();
    view_of_ballot[ballot] =
      (has_enough_responders -> (prior == 0 -> ballot : view_of_ballot[prior]) : 0);
    clear_temporaries()
  }
  atomic {
    view_of_ballot[ballot] != 0;
    request_votes();
    if
    :: has_enough_responders ->
      assert(chosen_view == 0 || chosen_view == view_of_ballot[ballot]);
      chosen_view = view_of_ballot[ballot]
    :: else
    fi;
    clear_temporaries()
  }
}

active [VOTER_COUNT] proctype exit_voter() {
  exited_voters = exited_voters | bit_of(_pid)
}

active proctype restart_with_old_disk() {
  byte node, old_promise, old_acceptance;
  atomic {
    select(node : 0 .. 3); /* Voters 3 and 4 are symmetric. */
    (exited_voters & bit_of(node)) == 0;
#ifndef VOTES_AFTER_EXIT
    exited_voters = exited_voters | bit_of(node);
#endif
    old_promise = promised[node];
    old_acceptance = accepted_ballot[node]
  }
  atomic {
    exited_voters = exited_voters | bit_of(node);
    promised[node] = old_promise;
    accepted_ballot[node] = old_acceptance;
    node = 0;
    old_promise = 0;
    old_acceptance = 0
  }
}

init {
  atomic {
    if
    :: recovery_ballots = bit_of(1) | bit_of(2)
    :: recovery_ballots = bit_of(2)
    fi;
    run run_proposer(1);
    run run_proposer(2)
  }
}
