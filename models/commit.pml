/*
 * Two-phase commit with the home last, and takeover (docs/design/transactions.md).
 *
 * One transaction ID, which the client resends and queries at any time, writes in its home and in
 * one participant. Each partition has the replicas OLD and NEW and may fail over once, with any
 * prefix of its log. The deposed primary may keep running, and never learns that it is deposed. The
 * network is a set that only grows, so messages are delayed, reordered and duplicated without
 * limit. Every step changes the state, so each run ends, and must end without a lock.
 *
 * The items of a status request are separate messages: ASK for a prepare, and OVERDUE_DECISION. An
 * unknown step only abandons an attempt, which may happen at any time.
 *
 * variant WITHOUT_REPLY_RULE_FOR_VOTES: a participant votes before its prepare is replicated.
 * variant WITHOUT_REPLY_RULE_FOR_DECISIONS: the home announces a commit before it is replicated.
 * variant WITHOUT_REPLY_RULE_FOR_ACKNOWLEDGEMENTS: the home forgets a decision too early.
 * variant WITHOUT_REPLY_RULE_FOR_TAKEOVER_ANSWERS: a deposed home aborts its successor's attempt.
 * variant WITHOUT_OUTCOME_RECHECK: the home commits an ID that get_outcome has aborted meanwhile.
 * variant WITHOUT_LOGGED_FENCE: get_outcome answers "aborted" and logs nothing.
 * variant WITHOUT_POSITIONS_IN_DECISIONS: a decision also commits a duplicate prepare.
 * variant WITHOUT_SPARING_RUNNING_ATTEMPTS: the home answers "abort" for any undecided attempt.
 * variant WITHOUT_WAITING_FOR_THE_HOME: a participant aborts after a timeout.
 * variant WITHOUT_PREPARE_CHECK_FOR_STATUS: a prepared participant acknowledges an overdue decision.
 * variant WITHOUT_STATUS_REQUESTS: a participant never asks, so a lock outlives a takeover.
 */

#define OLD 0
#define NEW 1
#define ATTEMPT_COUNT 3
#define POSITION_COUNT 3 /* Prepare records; a position stands for (term, LSN). */
#define NONE 7

/* A message is one bit. Positions are unique, so a position implies its attempt. */
#define PREPARE(attempt) (1 << (attempt))
#define VOTE(position) (1 << (3 + (position)))
#define COMMIT(position) (1 << (6 + (position)))
#define ABORT(attempt) (1 << (9 + (attempt)))
#define ASK(attempt) (1 << (12 + (attempt)))
#define ACKNOWLEDGE(attempt) (1 << (15 + (attempt)))
#define REPLY_COMMITTED (1 << 18)
#define REPLY_ABORTED (1 << 19)
/* It follows the reply rule, so it can arrive whenever the commit can. */
#define OVERDUE_DECISION(position) COMMIT(position)

mtype = { undecided, committed, aborted };

/* The replicated state of each replica. */
mtype outcome[2] = undecided;
byte decided_position[2] = NONE;
byte home_write_count[2];
byte prepared_position[2] = NONE; /* The participant has one key, so at most one prepare. */
byte participant_write_count[2];

/* The volatile state of each replica as a primary. Queued messages wait for the reply rule. */
byte running_attempt[2] = NONE;
int home_queue[2];
int participant_queue[2];

byte home_primary = OLD;
byte participant_primary = OLD;
byte attempt_count;
byte position_count;
byte attempt_of[POSITION_COUNT] = NONE;
int network;

#define is_sent(message) ((network & (message)) != 0)
#define is_new(queue, message) (((network | queue) & (message)) == 0)

/* The destination of each kind of message: a queue under the reply rule, or else the network. */
#ifdef WITHOUT_REPLY_RULE_FOR_VOTES
#define VOTE_QUEUE network
#else
#define VOTE_QUEUE participant_queue[self]
#endif
#ifdef WITHOUT_REPLY_RULE_FOR_ACKNOWLEDGEMENTS
#define ACKNOWLEDGEMENT_QUEUE network
#else
#define ACKNOWLEDGEMENT_QUEUE participant_queue[self]
#endif
#ifdef WITHOUT_REPLY_RULE_FOR_DECISIONS
#define DECISION_QUEUE network
#else
#define DECISION_QUEUE home_queue[self]
#endif
#ifdef WITHOUT_REPLY_RULE_FOR_TAKEOVER_ANSWERS
#define ANSWER_QUEUE network
#else
#define ANSWER_QUEUE home_queue[self]
#endif

#ifdef WITHOUT_OUTCOME_RECHECK
#define may_decide true
#else
#define may_decide (outcome[self] == undecided)
#endif
#ifdef WITHOUT_SPARING_RUNNING_ATTEMPTS
#define is_running(attempt) false
#else
#define is_running(attempt) (running_attempt[self] == attempt)
#endif
#ifdef WITHOUT_WAITING_FOR_THE_HOME
#define may_abort true
#else
#define may_abort is_sent(ABORT(prepared_attempt))
#endif
#ifdef WITHOUT_POSITIONS_IN_DECISIONS
#define is_named(position) true
#else
#define is_named(position) (prepared_position[self] == position)
#endif

#ifdef WITHOUT_PREPARE_CHECK_FOR_STATUS
#define is_resolved(attempt) true
#else
#define is_resolved(attempt) (prepared_attempt != attempt)
#endif

#define decided_attempt (decided_position[self] == NONE -> NONE : attempt_of[decided_position[self]])
#define prepared_attempt \
  (prepared_position[self] == NONE -> NONE : attempt_of[prepared_position[self]])

inline abandon_attempt() {
  network = network | ABORT(running_attempt[self]);
  running_attempt[self] = NONE
}

inline receive_vote(position) {
  d_step {
    is_sent(VOTE(position)) && running_attempt[self] == attempt_of[position] ->
    if
    :: may_decide ->
       outcome[self] = committed;
       decided_position[self] = position;
       home_write_count[self]++;
       running_attempt[self] = NONE;
       DECISION_QUEUE = DECISION_QUEUE | REPLY_COMMITTED | COMMIT(position)
    :: else -> abandon_attempt()
    fi
  }
}

inline answer_with_abort(attempt) {
  d_step {
    is_sent(ASK(attempt)) && !is_running(attempt) && decided_attempt != attempt &&
        is_new(home_queue[self], ABORT(attempt)) ->
    ANSWER_QUEUE = ANSWER_QUEUE | ABORT(attempt)
  }
}

proctype HomeReplica(byte self) {
end_backup:
  self <= home_primary;
end_primary:
  do
  :: d_step { /* A send of the ID arrives. */
       outcome[self] == undecided && running_attempt[self] == NONE &&
           attempt_count < ATTEMPT_COUNT ->
       running_attempt[self] = attempt_count;
       network = network | PREPARE(attempt_count);
       attempt_count++
     }
  :: d_step { running_attempt[self] != NONE -> abandon_attempt() }
  :: self != home_primary -> break /* A deposed primary may crash. */
  :: receive_vote(0)
  :: receive_vote(1)
  :: receive_vote(2)
  :: answer_with_abort(0)
  :: answer_with_abort(1)
  :: answer_with_abort(2)
  :: d_step { /* A new primary delivers the decision in its log. */
       decided_position[self] != NONE && is_new(home_queue[self], COMMIT(decided_position[self])) ->
       home_queue[self] = home_queue[self] | COMMIT(decided_position[self])
     }
  :: d_step {
       decided_position[self] != NONE && is_sent(ACKNOWLEDGE(decided_attempt)) ->
       decided_position[self] = NONE
     }
  :: d_step { /* get_outcome, or a resend, finds a commit. */
       outcome[self] == committed && is_new(home_queue[self], REPLY_COMMITTED) ->
       home_queue[self] = home_queue[self] | REPLY_COMMITTED
     }
  :: d_step { /* get_outcome finds no commit. */
       outcome[self] != committed && is_new(home_queue[self], REPLY_ABORTED) ->
#ifndef WITHOUT_LOGGED_FENCE
       outcome[self] = aborted;
#endif
       home_queue[self] = home_queue[self] | REPLY_ABORTED
     }
  :: d_step { /* The ack set acknowledges a batch, which it never does for a deposed primary. */
       self == home_primary &&
           (home_queue[self] != 0 || decided_position[NEW] != decided_position[self] ||
            outcome[NEW] != outcome[self]) ->
       outcome[NEW] = outcome[self];
       decided_position[NEW] = decided_position[self];
       home_write_count[NEW] = home_write_count[self];
       network = network | home_queue[self];
       home_queue[self] = 0
     }
  od
}

inline receive_prepare(attempt) {
  d_step {
    is_sent(PREPARE(attempt)) && prepared_position[self] == NONE &&
        position_count < POSITION_COUNT ->
    prepared_position[self] = position_count;
    attempt_of[position_count] = attempt;
    VOTE_QUEUE = VOTE_QUEUE | VOTE(position_count);
    position_count++
  }
}

inline receive_commit(position) {
  d_step {
    is_sent(COMMIT(position)) &&
        (prepared_attempt == attempt_of[position] ||
         is_new(participant_queue[self], ACKNOWLEDGE(attempt_of[position]))) ->
    if
    :: prepared_attempt == attempt_of[position] ->
       participant_write_count[self] = participant_write_count[self] + is_named(position);
       prepared_position[self] = NONE
    :: else
    fi;
    ACKNOWLEDGEMENT_QUEUE = ACKNOWLEDGEMENT_QUEUE | ACKNOWLEDGE(attempt_of[position])
  }
}

inline repeat_acknowledgement(position) {
  d_step {
    is_sent(OVERDUE_DECISION(position)) && is_resolved(attempt_of[position]) &&
        is_new(participant_queue[self], ACKNOWLEDGE(attempt_of[position])) ->
    ACKNOWLEDGEMENT_QUEUE = ACKNOWLEDGEMENT_QUEUE | ACKNOWLEDGE(attempt_of[position])
  }
}

proctype ParticipantReplica(byte self) {
end_backup:
  self <= participant_primary;
end_primary:
  do
  :: receive_prepare(0)
  :: receive_prepare(1)
  :: receive_prepare(2)
  :: receive_commit(0)
  :: receive_commit(1)
  :: receive_commit(2)
  :: repeat_acknowledgement(0)
  :: repeat_acknowledgement(1)
  :: repeat_acknowledgement(2)
  :: d_step {
       prepared_position[self] != NONE && may_abort -> prepared_position[self] = NONE
     }
#ifndef WITHOUT_STATUS_REQUESTS
  :: d_step {
       prepared_position[self] != NONE && !is_sent(ASK(prepared_attempt)) ->
       network = network | ASK(prepared_attempt)
     }
#endif
  :: d_step {
       self == participant_primary &&
           (participant_queue[self] != 0 || prepared_position[NEW] != prepared_position[self] ||
            participant_write_count[NEW] != participant_write_count[self]) ->
       prepared_position[NEW] = prepared_position[self];
       participant_write_count[NEW] = participant_write_count[self];
       network = network | participant_queue[self];
       participant_queue[self] = 0
     }
  od
}

/* The state of NEW survives every failover. A prepare makes readers wait, so it hides nothing. */
#define is_applied_at_most_once (home_write_count[NEW] <= 1 && participant_write_count[NEW] <= 1)
#define is_atomic \
  (participant_write_count[NEW] == home_write_count[NEW] || \
   (home_write_count[NEW] == 1 && prepared_position[NEW] != NONE))
#define are_replies_true \
  ((!is_sent(REPLY_COMMITTED) || home_write_count[NEW] == 1) && \
   (!is_sent(REPLY_ABORTED) || home_write_count[NEW] == 0))

init {
  atomic {
    run HomeReplica(OLD);
    run HomeReplica(NEW);
    run ParticipantReplica(OLD);
    run ParticipantReplica(NEW)
  }
  do
  :: d_step { home_primary == OLD -> home_primary = NEW }
  :: d_step { participant_primary == OLD -> participant_primary = NEW }
  :: d_step { !is_applied_at_most_once -> assert(is_applied_at_most_once) }
  :: d_step { !is_atomic -> assert(is_atomic) }
  :: d_step { !are_replies_true -> assert(are_replies_true) }
  :: timeout -> assert(prepared_position[NEW] == NONE && decided_position[NEW] == NONE); break
  od
}
