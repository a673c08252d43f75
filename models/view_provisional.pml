/* One view change whose voters accept a proposal in memory before they sync it. Any voters may
 * restart and lose what they have not synced, and one of them may have a rolled-back disk.
 *
 * view_change.pml covers the interleaving of ballots, so here they run one after another. A ballot
 * proposes a view of the same generation or, if it is a cluster recovery, of the next one. The
 * properties are:
 *   - no two different successors are chosen;
 *   - once a view is provisional, only that view or one of the next generation is chosen.
 *
 * Each variant removes one rule and must violate a property.
 * variant PROVISIONAL_BY_ARBITRATOR: any quorum makes a view provisional.
 * variant CONTESTED_PROVISIONAL: a view is provisional although another ballot reached phase 2.
 * variant UNAWARE_PROPOSER: responders that may miss a provisional view plan any successor.
 * variant CHOSEN_IN_MEMORY: one synced acceptance and a quorum in memory choose a view.
 */

#include "quorums.inc"

#define BALLOT_COUNT 3
#define NEXT_GENERATION 4

#ifdef PROVISIONAL_BY_ARBITRATOR
#define is_provisional_quorum(set) is_quorum(set)
#else
#define is_provisional_quorum(set) is_quorum((set) & ~ARBITRATOR)
#endif

#ifdef CONTESTED_PROVISIONAL
#define is_uncontested true
#else
#define is_uncontested (ballot == 1)
#endif

#ifdef UNAWARE_PROPOSER
#define may_miss_provisional_view false
#else
#define may_miss_provisional_view is_quorum(ALL_VOTERS & ~ARBITRATOR & ~(responders & ~restarted))
#endif

#ifdef CHOSEN_IN_MEMORY
#define is_hidden_by_rollback(voter) false
#else
#define is_hidden_by_rollback(voter) \
  ((verified_synced & bit_of(voter)) && \
   is_recovery_quorum((ALL_VOTERS & ~verified_synced) | bit_of(voter), in_memory & ~restarted))
#endif

#define verified_synced (synced & ~restarted)

#define is_visible_to_every_recovery \
  (verified_synced && !is_hidden_by_rollback(0) && !is_hidden_by_rollback(1) && \
   !is_hidden_by_rollback(2) && !is_hidden_by_rollback(3) && !is_hidden_by_rollback(4))

#define is_chosen \
  (is_recovery_quorum(synced, restarted) || \
   (is_quorum(in_memory & ~restarted) && is_visible_to_every_recovery))

byte memory_ballot[VOTER_COUNT];
byte disk_ballot[VOTER_COUNT];
byte restarted;
bool has_rolled_back;

byte ballot;
byte view_of_ballot[BALLOT_COUNT + 1];
byte provisional_view;
byte chosen_view;

/* These are 0 between two steps. */
byte voter, responders, prior, in_memory, synced;

inline restart_voter() {
  restarted = restarted | bit_of(voter);
  memory_ballot[voter] = disk_ballot[voter]
}

inline restart_voters() {
  for (voter : 0 .. VOTER_COUNT - 1) {
    if
    :: skip
    :: memory_ballot[voter] != disk_ballot[voter] -> restart_voter()
    :: !has_rolled_back && disk_ballot[voter] > 0 ->
      has_rolled_back = true;
      select(prior : 0 .. disk_ballot[voter] - 1);
      disk_ballot[voter] = prior;
      prior = 0;
      restart_voter()
    fi
  }
  voter = 0
}

/* Leaves the ballot without a view if its responders are too few or may not plan one. */
inline run_phase_one() {
  select(responders : 1 .. ALL_VOTERS);
  for (voter : 0 .. VOTER_COUNT - 1) {
    prior =
      ((responders & bit_of(voter)) && memory_ballot[voter] > prior -> memory_ballot[voter] : prior)
  }
  if
  :: is_recovery_quorum(responders, restarted) ->
    if
    :: prior != 0 -> view_of_ballot[ballot] = view_of_ballot[prior]
    :: prior == 0 && !may_miss_provisional_view -> view_of_ballot[ballot] = ballot
    :: prior == 0 -> view_of_ballot[ballot] = NEXT_GENERATION + ballot
    fi
  :: else
  fi;
  voter = 0;
  responders = 0;
  prior = 0
}

inline choose_view() {
  assert(chosen_view == 0 || chosen_view == view_of_ballot[ballot]);
  chosen_view = view_of_ballot[ballot];
  assert(provisional_view == 0 || provisional_view == chosen_view || chosen_view > NEXT_GENERATION)
}

inline run_phase_two() {
  for (voter : 0 .. VOTER_COUNT - 1) {
    if
    :: skip
    :: memory_ballot[voter] = ballot;
      in_memory = in_memory | bit_of(voter);
      if
      :: skip
      :: disk_ballot[voter] = ballot;
        synced = synced | bit_of(voter)
      fi
    fi
  }
  if
  :: is_uncontested && view_of_ballot[ballot] < NEXT_GENERATION &&
     is_provisional_quorum(in_memory & ~restarted) -> provisional_view = view_of_ballot[ballot]
  :: else
  fi;
  if
  :: is_chosen -> choose_view()
  :: else
  fi;
  voter = 0;
  in_memory = 0;
  synced = 0
}

/* Clears the voters' state, so that the verifier stores few final states. */
inline end_run() {
  for (voter : 0 .. VOTER_COUNT - 1) {
    memory_ballot[voter] = 0;
    disk_ballot[voter] = 0
  }
  false
}

/* Only the success of the last ballot can violate a property. */
active proctype run_ballots() {
  for (ballot : 1 .. BALLOT_COUNT) {
    atomic { restart_voters() }
    atomic {
      run_phase_one();
      if
      :: view_of_ballot[ballot] != 0 && ballot == BALLOT_COUNT -> choose_view(); end_run()
      :: view_of_ballot[ballot] == 0 -> end_run()
      :: else
      fi
    }
    atomic { run_phase_two() }
  }
}
