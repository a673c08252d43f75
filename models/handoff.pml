/*
 * The handoff of a dependent transaction (docs/design/transactions.md). It extends commit.pml,
 * whose assumptions about replicas and the network it shares.
 *
 * The home of one transaction ID prepares its own row and the ID, and hands the attempt to the
 * decider. The decider writes its row and logs a decision that carries the home's write and the
 * outcome. The client resends the ID and queries it at any time. Each partition may fail over once,
 * and the home may learn of the decider's failover late.
 *
 * variant WITHOUT_REPLY_RULE_FOR_HANDOFFS: the home hands off before its prepare is replicated.
 * variant WITHOUT_LOCKED_ID: get_outcome aborts an ID that is handed off.
 * variant WITHOUT_CLOSING_AT_THE_HANDOFF: a duplicate runs after its decision is forgotten.
 * variant WITHOUT_CLOSING_AT_THE_ABORT: a late handoff runs after the home was told "abort".
 * variant WITHOUT_TERMS_IN_HANDOFFS: a new primary runs what its predecessor has closed.
 * variant WITHOUT_EFFECTS_IN_THE_LOG: only the decider's memory holds the home's write.
 * variant WITHOUT_PREPARE_CHECK_FOR_STATUS: a status request makes a prepared home acknowledge.
 * variant WITHOUT_OUTCOME_IN_THE_RESOLUTION: the home answers but logs no outcome.
 */

#define OLD 0
#define NEW 1
#define ATTEMPT_COUNT 2 /* Their numbers ascend like the home's log positions. */
#define NONE 7

/* A message is one bit. */
#define HANDOFF(attempt) (1 << (attempt))
#define COMMIT(attempt) (1 << (2 + (attempt)))
#define EMPTY_COMMIT(attempt) (1 << (4 + (attempt)))
#define ABORT(attempt) (1 << (6 + (attempt)))
#define ASK(attempt) (1 << (8 + (attempt)))
#define ACKNOWLEDGE(attempt) (1 << (10 + (attempt)))
#define REPLY_COMMITTED (1 << 12)
#define REPLY_ABORTED (1 << 13)
#define OVERDUE_DECISION(attempt) (COMMIT(attempt) | EMPTY_COMMIT(attempt)) /* As in commit.pml. */

mtype = { undecided, committed, aborted };

/* The replicated state of each replica. */
mtype outcome[2] = undecided;
byte prepared_attempt[2] = NONE;
byte home_write_count[2];
byte decisions[2]; /* A set of attempts. */
byte decider_write_count[2];

/* The volatile state of each replica as a primary. Queued messages wait for the reply rule. */
short home_queue[2];
short decider_queue[2];
byte running_attempts[2]; /* A set. */
byte closed_count[2];     /* The watermark: lower attempts never run. */

byte home_primary = OLD;
byte decider_primary = OLD; /* It is also the decider's term. */
byte known_decider_term = OLD;
byte attempt_count;
byte term_of[ATTEMPT_COUNT];
short network;

#define is_sent(message) ((network & (message)) != 0)
#define is_new(queue, message) (((network | queue) & (message)) == 0)
#define contains(set, attempt) ((set & (1 << (attempt))) != 0)

#ifdef WITHOUT_REPLY_RULE_FOR_HANDOFFS
#define HANDOFF_QUEUE network
#else
#define HANDOFF_QUEUE home_queue[self]
#endif
#ifdef WITHOUT_LOCKED_ID
#define may_fence true
#else
#define may_fence (prepared_attempt[self] == NONE)
#endif
#ifdef WITHOUT_TERMS_IN_HANDOFFS
#define may_run(attempt) (term_of[attempt] <= self && attempt >= closed_count[self])
#else
#define may_run(attempt) (term_of[attempt] == self && attempt >= closed_count[self])
#endif
#ifdef WITHOUT_EFFECTS_IN_THE_LOG
#define LOGGED_COMMIT(attempt) (self == term_of[attempt] -> COMMIT(attempt) : EMPTY_COMMIT(attempt))
#else
#define LOGGED_COMMIT(attempt) COMMIT(attempt)
#endif

inline hand_off() {
  d_step { /* A send of the ID arrives. The prepare locks the ID, so there is at most one. */
    outcome[self] == undecided && prepared_attempt[self] == NONE && attempt_count < ATTEMPT_COUNT ->
    prepared_attempt[self] = attempt_count;
    term_of[attempt_count] = known_decider_term;
    HANDOFF_QUEUE = HANDOFF_QUEUE | HANDOFF(attempt_count);
    attempt_count++
  }
}

inline receive_commit(attempt) {
  d_step {
    is_sent(COMMIT(attempt) | EMPTY_COMMIT(attempt)) &&
        (prepared_attempt[self] == attempt || is_new(home_queue[self], ACKNOWLEDGE(attempt))) ->
    if
    :: prepared_attempt[self] == attempt ->
       home_write_count[self] = home_write_count[self] + is_sent(COMMIT(attempt));
#ifndef WITHOUT_OUTCOME_IN_THE_RESOLUTION
       outcome[self] = committed;
#endif
       prepared_attempt[self] = NONE;
       network = network | REPLY_COMMITTED /* The decision is replicated, so it need not wait. */
    :: else
    fi;
    home_queue[self] = home_queue[self] | ACKNOWLEDGE(attempt)
  }
}

#ifdef WITHOUT_PREPARE_CHECK_FOR_STATUS
#define is_resolved(attempt) true
#else
#define is_resolved(attempt) (prepared_attempt[self] != attempt)
#endif

inline repeat_acknowledgement(attempt) {
  d_step {
    is_sent(OVERDUE_DECISION(attempt)) && is_resolved(attempt) &&
        is_new(home_queue[self], ACKNOWLEDGE(attempt)) ->
    home_queue[self] = home_queue[self] | ACKNOWLEDGE(attempt)
  }
}

proctype HomeReplica(byte self) {
end_backup:
  self <= home_primary;
end_primary:
  do
  :: hand_off()
  :: self != home_primary -> break /* A deposed primary may crash. */
  :: receive_commit(0)
  :: receive_commit(1)
  :: repeat_acknowledgement(0)
  :: repeat_acknowledgement(1)
  :: d_step {
       prepared_attempt[self] != NONE && is_sent(ABORT(prepared_attempt[self])) ->
       prepared_attempt[self] = NONE
     }
  :: d_step { /* It may overtake the handoff, like the request of any other participant. */
       prepared_attempt[self] != NONE && !is_sent(ASK(prepared_attempt[self])) ->
       network = network | ASK(prepared_attempt[self])
     }
  :: d_step { /* get_outcome finds no commit. */
       outcome[self] != committed && may_fence && is_new(home_queue[self], REPLY_ABORTED) ->
       outcome[self] = aborted;
       home_queue[self] = home_queue[self] | REPLY_ABORTED
     }
  :: d_step { /* The ack set acknowledges a batch, which it never does for a deposed primary. */
       self == home_primary &&
           (home_queue[self] != 0 || prepared_attempt[NEW] != prepared_attempt[self] ||
            outcome[NEW] != outcome[self] || home_write_count[NEW] != home_write_count[self]) ->
       outcome[NEW] = outcome[self];
       prepared_attempt[NEW] = prepared_attempt[self];
       home_write_count[NEW] = home_write_count[self];
       network = network | home_queue[self];
       home_queue[self] = 0
     }
  od
}

inline close_attempt(attempt) {
  closed_count[self] = (closed_count[self] > attempt -> closed_count[self] : attempt + 1)
}

inline receive_handoff(attempt) {
  d_step {
    is_sent(HANDOFF(attempt)) && may_run(attempt) && decider_write_count[self] < 2 &&
        !contains(running_attempts[self], attempt) && !contains(decisions[self], attempt) ->
#ifndef WITHOUT_CLOSING_AT_THE_HANDOFF
    close_attempt(attempt);
#endif
    running_attempts[self] = running_attempts[self] | (1 << attempt)
  }
}

inline decide(attempt) {
  d_step {
    contains(running_attempts[self], attempt) ->
    running_attempts[self] = running_attempts[self] & ~(1 << attempt);
    decisions[self] = decisions[self] | (1 << attempt);
    decider_write_count[self]++
  }
}

inline abandon(attempt) {
  d_step {
    contains(running_attempts[self], attempt) && !is_sent(ABORT(attempt)) ->
    running_attempts[self] = running_attempts[self] & ~(1 << attempt);
    close_attempt(attempt);
    network = network | ABORT(attempt)
  }
}

inline deliver_decision(attempt) {
  d_step {
    contains(decisions[self], attempt) && is_new(decider_queue[self], LOGGED_COMMIT(attempt)) ->
    decider_queue[self] = decider_queue[self] | LOGGED_COMMIT(attempt)
  }
}

inline forget_decision(attempt) {
  d_step {
    contains(decisions[self], attempt) && is_sent(ACKNOWLEDGE(attempt)) ->
    decisions[self] = decisions[self] & ~(1 << attempt)
  }
}

inline answer_with_abort(attempt) {
  d_step {
    is_sent(ASK(attempt)) && term_of[attempt] <= self &&
        !contains(running_attempts[self], attempt) && !contains(decisions[self], attempt) &&
        is_new(decider_queue[self], ABORT(attempt)) ->
#ifndef WITHOUT_CLOSING_AT_THE_ABORT
    close_attempt(attempt);
#endif
    decider_queue[self] = decider_queue[self] | ABORT(attempt)
  }
}

proctype DeciderReplica(byte self) {
end_backup:
  self <= decider_primary;
end_primary:
  do
  :: receive_handoff(0)
  :: receive_handoff(1)
  :: decide(0)
  :: decide(1)
  :: abandon(0)
  :: abandon(1)
  :: deliver_decision(0)
  :: deliver_decision(1)
  :: forget_decision(0)
  :: forget_decision(1)
  :: answer_with_abort(0)
  :: answer_with_abort(1)
  :: d_step {
       self == decider_primary &&
           (decider_queue[self] != 0 || decisions[NEW] != decisions[self] ||
            decider_write_count[NEW] != decider_write_count[self]) ->
       decisions[NEW] = decisions[self];
       decider_write_count[NEW] = decider_write_count[self];
       network = network | decider_queue[self];
       decider_queue[self] = 0
     }
  od
}

/* The state of NEW survives every failover. A prepare makes readers wait, so it hides nothing. */
#define is_applied_at_most_once (home_write_count[NEW] <= 1 && decider_write_count[NEW] <= 1)
#define is_atomic \
  (home_write_count[NEW] == decider_write_count[NEW] || \
   (decider_write_count[NEW] == 1 && prepared_attempt[NEW] != NONE))
#define are_replies_true \
  ((!is_sent(REPLY_COMMITTED) || decider_write_count[NEW] == 1) && \
   (!is_sent(REPLY_ABORTED) || decider_write_count[NEW] == 0))

init {
  atomic {
    run HomeReplica(OLD);
    run HomeReplica(NEW);
    run DeciderReplica(OLD);
    run DeciderReplica(NEW)
  }
  do
  :: d_step { home_primary == OLD -> home_primary = NEW }
  :: d_step { decider_primary == OLD -> decider_primary = NEW }
  :: d_step { known_decider_term != decider_primary -> known_decider_term = NEW }
  :: d_step { !is_applied_at_most_once -> assert(is_applied_at_most_once) }
  :: d_step { !is_atomic -> assert(is_atomic) }
  :: d_step { !are_replies_true -> assert(are_replies_true) }
  :: timeout -> assert(prepared_attempt[NEW] == NONE && decisions[NEW] == 0); break
  od
}
