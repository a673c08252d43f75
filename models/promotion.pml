/* A sequence of views that suspend, admit and promote replicas and replace witnesses, with the log of
 * one partition. view_change.pml shows that each view has one successor, so here a view change is one
 * step. Each node installs views late and may skip some, so a deposed primary keeps running.
 *
 * Nodes 0 and 1 replicate the partition, and node 2 or node 3 is the witness. Any suspicion may be
 * wrong. A replica may restart with any committed prefix of its log, or exit in order and leave the
 * end of its log for a successor. A log is the sequence of the terms of its records. witness_log.pml
 * covers the records that a witness does not hold.
 *
 * The property (P1, P4 and P5): a primary that confirms a batch held every record that was
 * acknowledged before it sent that batch.
 *
 * Each variant removes one rule and must violate the property.
 * variant UNFENCED_FETCH: a witness answers before it has installed the promoting view.
 * variant ASKS_ONLY_CURRENT_WITNESS: a promotion ignores the former witnesses.
 * variant EMPTY_REPLY_COMPLETES: any answer of a witness counts, even if its log is more recent.
 * variant DISK_COUNTS_AS_MEMORY: a restarted replica keeps its suspension term.
 * variant SUSPENDS_PROMOTING_NODE_AS_COMPLETE: a node that is being promoted gets a new suspension term.
 * variant EARLY_END_OF_PROMOTION: a view ends the promotion before the term has started.
 * variant STALE_READINESS: a learner that was ready in an earlier term is admitted.
 * variant ACKNOWLEDGES_AFTER_EXIT: a replica still acknowledges after it has recorded its log's end.
 * variant NO_END_CHECK: a successor whose log is shorter than that replaces its predecessor.
 * variant NO_INCARNATION_CHECK: the record of an earlier process counts for the listed one.
 */

#define CLUSTER_SIZE 4
#ifndef MAX_TERM
#define MAX_TERM 5
#endif
#define MAX_LSN 2
#define NO_WITNESS 0
/* The index of the log of acknowledged records. */
#define ACKNOWLEDGED 4

#define bit_of(node) (1 << (node))
#define peer_of(node) ((node) ^ 1)
#define is_in(set, node) (((set) & bit_of(node)) != 0)

/* A log has one octal digit for each record, the first record in the lowest digit. */
#define record_at(log, lsn) (((log) >> 3 * ((lsn) - 1)) & 7)
#define prefix_of(log, lsn) ((log) & ((1 << 3 * (lsn)) - 1))
#define last_lsn(log) ((log) >= 8 -> 2 : ((log) > 0 -> 1 : 0))
#define last_term(log) ((log) >= 8 -> (log) >> 3 : (log))
#define tail_of(log) (last_term(log) * 4 + last_lsn(log))
#define has_prefix(log, other) (prefix_of(log, last_lsn(other)) == (other))
#define common_lsn(log, other) \
  (prefix_of(log, 1) != prefix_of(other, 1) || (log) == 0 -> 0 : \
   ((log) != (other) || (log) < 8 -> 1 : 2))

/* The latest view, and the witness of each term. Sets of nodes are bit masks. */
byte term = 1;
byte live = 3;
byte primary;
bool is_promoting;
byte suspension_term[2];
byte witness_of[MAX_TERM + 1];
byte holders; /* The nodes that any view has named as witnesses. */

/* The nodes. `required` is the ack set and the ready learner, or 0 unless the node is a primary. */
byte logs[CLUSTER_SIZE + 1];
byte installed_term[CLUSTER_SIZE] = 1;
byte required[2] = {3, 0};
byte confirmed_by[2];
bool must_fetch[2];
byte installed_suspension_term[2];
bool is_batch_stale[2];
/* The first term that can list the running incarnation of a replica. */
byte first_term[2];
byte replaced;
bool has_restarted;
/* The replica whose listed process has exited, and whose successor has the whole log. */
byte exited;
bool has_exited; /* Such a run has one term less, which bounds the search. */
/* The log at that exit, plus 1. */
byte exit_record[2];
byte started_term;
byte ready_term;

/* These are 0 between two steps. */
byte index;
bool is_complete;

#ifdef EARLY_END_OF_PROMOTION
#define has_term_started true
#else
#define has_term_started (started_term == term)
#endif

#ifdef STALE_READINESS
#define is_learner_ready (ready_term != 0)
#else
#define is_learner_ready (ready_term == term)
#endif

#ifdef SUSPENDS_PROMOTING_NODE_AS_COMPLETE
#define has_served(replica) (!is_in(replaced, replica))
#else
#define has_served(replica) (!is_in(replaced, replica) && !is_promoting)
#endif

#ifdef UNFENCED_FETCH
#define has_answered(witness) true
#else
#define has_answered(witness) (installed_term[witness] == installed_term[node])
#endif

#ifdef EMPTY_REPLY_COMPLETES
#define is_included(witness) has_answered(witness)
#else
#define is_included(witness) (has_answered(witness) && tail_of(logs[witness]) <= tail_of(logs[node]))
#endif

#define is_more_recent(witness) (tail_of(logs[witness]) > tail_of(logs[node]))

inline remove_replica(replica) {
  live = live & ~bit_of(replica);
  suspension_term[replica] = (has_served(replica) -> term + 1 : suspension_term[replica]);
  replaced = replaced & ~bit_of(replica)
}

inline promote_replica(replica) {
  remove_replica(primary);
  live = bit_of(replica);
  primary = replica;
  is_promoting = true
}

/* `node` is the subject of the change. */
inline change_view() {
  witness_of[term + 1] = witness_of[term];
  if
  :: is_in(exited, node) -> exited = 0
  :: node < 2 && live == 3 ->
    remove_replica(node);
    primary = peer_of(node);
    witness_of[term + 1] = 2
  :: node < 2 && !is_in(live, node) && !is_promoting && is_learner_ready ->
    live = 3;
    suspension_term[node] = 0;
    witness_of[term + 1] = NO_WITNESS
  :: node < 2 && live != 3 && !is_in(exited, node) && (!is_in(live, node) || is_in(replaced, node)) ->
    promote_replica(node)
  :: node == primary && is_promoting && has_term_started -> is_promoting = false
  :: node >= 2 && live != 3 && witness_of[term] != node -> witness_of[term + 1] = node
  :: else ->
    witness_of[term + 1] = NO_WITNESS;
    term--
  fi;
  term++;
  holders = holders | (bit_of(witness_of[term]) & 12);
  started_term = (started_term == term -> started_term : 0);
#ifndef STALE_READINESS
  ready_term = (ready_term == term -> ready_term : 0)
#endif
}

#define ack_set (live | (witness_of[term] == NO_WITNESS -> 0 : bit_of(witness_of[term])))

inline install_view() {
  installed_term[node] = term;
  if
  :: node < 2 ->
    required[node] = (node == primary && !is_in(replaced | exited, node) -> ack_set : 0);
    must_fetch[node] = required[node] != 0 && is_promoting;
    installed_suspension_term[node] = (must_fetch[node] -> suspension_term[node] : 0);
    confirmed_by[node] = 0;
    is_batch_stale[node] = false
  :: else
  fi
}

/* A process that is not listed follows as a learner, but its predecessor acknowledges nothing. */
inline restart_replica() {
  has_restarted = true;
  select(index : 0 .. MAX_LSN);
  logs[node] = (has_prefix(logs[ACKNOWLEDGED], prefix_of(logs[node], index)) ->
                prefix_of(logs[node], index) : 0);
  replaced = live & bit_of(node);
  first_term[node] = (is_in(live, node) -> term + 1 : 0);
  ready_term = (is_in(live, node) -> ready_term : 0);
  required[node] = 0;
  confirmed_by[node] = 0;
  must_fetch[node] = false;
#ifndef DISK_COUNTS_AS_MEMORY
  suspension_term[node] = 0
#endif
}

#ifdef NO_END_CHECK
#define has_inherited_log true
#else
#define has_inherited_log (logs[node] == exit_record[node] - 1)
#endif

/* The disk may lack any suffix of the log. A successor has no role until a view lists it. */
inline start_successor() {
  select(index : 0 .. MAX_LSN);
  logs[node] = prefix_of(exit_record[node] - 1, index);
  if
  :: has_inherited_log ->
    has_restarted = true;
    exited = bit_of(node);
    first_term[node] = term + 1;
    ready_term = (is_in(live, node) -> ready_term : 0);
    required[node] = 0;
    confirmed_by[node] = 0;
    must_fetch[node] = false
  :: else -> restart_replica()
  fi;
#ifndef NO_INCARNATION_CHECK
  exit_record[node] = 0
#endif
}

inline exit_replica() {
  has_exited = true;
  exit_record[node] = logs[node] + 1;
#ifndef ACKNOWLEDGES_AFTER_EXIT
  start_successor()
#endif
}

#define is_serving(node) (node < 2 && required[node] != 0 && !must_fetch[node])
#define has_own_record(node) (last_term(logs[node]) == installed_term[node])
#define can_send(follower) \
  (is_serving(node) && installed_term[follower] == installed_term[node] && !is_in(exited, follower) && \
   (follower >= 2 -> is_in(required[node], follower) : installed_term[node] >= first_term[follower % 2]))

inline start_batch() {
  is_batch_stale[node] =
    (confirmed_by[node] == 0 -> !has_prefix(logs[node], logs[ACKNOWLEDGED]) : is_batch_stale[node])
}

/* Replaces the records of `receiver` after the common prefix by one record of `sender`. */
inline copy_record(sender, receiver) {
  index = common_lsn(logs[sender], logs[receiver]);
  logs[receiver] = prefix_of(logs[sender], index + 1)
}

/* A learner that has acknowledged the whole log is ready, and required until the next term. */
inline send_batch(follower) {
  start_batch();
  copy_record(node, follower);
  if
  :: logs[follower] == logs[node] && has_own_record(node) ->
    confirmed_by[node] = confirmed_by[node] | bit_of(follower);
    if
    :: !is_in(required[node], follower) && started_term == installed_term[node] ->
      ready_term = installed_term[node];
      required[node] = required[node] | bit_of(follower)
    :: else -> confirmed_by[node] = confirmed_by[node] & required[node]
    fi
  :: else
  fi
}

inline confirm_batch() {
  assert(!is_batch_stale[node]);
  assert(has_prefix(logs[node], logs[ACKNOWLEDGED]) || has_prefix(logs[ACKNOWLEDGED], logs[node]));
  logs[ACKNOWLEDGED] = (has_prefix(logs[node], logs[ACKNOWLEDGED]) -> logs[node] : logs[ACKNOWLEDGED]);
  started_term = installed_term[node];
  confirmed_by[node] = 0
}

/* The log must include that of the witness of each term whose commits it may lack. */
inline finish_promotion() {
  is_complete = true;
#ifdef ASKS_ONLY_CURRENT_WITNESS
  index = installed_term[node];
#else
  index = (last_term(logs[node]) > installed_suspension_term[node] ->
           last_term(logs[node]) : installed_suspension_term[node]);
#endif
  do
  :: index <= installed_term[node] ->
    is_complete = is_complete && witness_of[index] != NO_WITNESS && is_included(witness_of[index]);
    index++
  :: else -> break
  od;
  must_fetch[node] = !is_complete
}

#define can_fetch(witness) \
  (node < 2 && (must_fetch[node % 2] || !is_in(live, node)) && !is_serving(node) && !is_in(exited, node) && \
   has_answered(witness) && witness_of[installed_term[node]] != NO_WITNESS && is_more_recent(witness))

active [CLUSTER_SIZE] proctype run_node() {
  byte node = _pid;
  do
  :: atomic { term < MAX_TERM - has_exited -> change_view() }
  :: atomic {
      if
      :: installed_term[node] < term && (node < 2 || is_in(holders, node)) -> install_view()
      :: is_serving(node) && last_lsn(logs[node]) < MAX_LSN ->
        logs[node] = logs[node] | (installed_term[node] << 3 * last_lsn(logs[node]));
        confirmed_by[node] = 0
      :: can_send(peer_of(node)) -> send_batch(peer_of(node))
      :: can_send(2) -> send_batch(2)
      :: can_send(3) -> send_batch(3)
      :: is_serving(node) && (confirmed_by[node] | bit_of(node)) == required[node] -> confirm_batch()
      :: can_fetch(2) -> copy_record(2, node)
      :: can_fetch(3) -> copy_record(3, node)
      :: node < 2 && must_fetch[node] -> finish_promotion()
      :: node < 2 && !has_restarted -> restart_replica()
      :: node < 2 && !has_restarted && !has_exited && term < MAX_TERM - 1 -> exit_replica()
      :: node < 2 && exit_record[node] != 0 && exited == 0 -> start_successor()
      :: else
      fi;
      /* A primary must hold all acknowledged records, even if its log has no room for a batch. */
      assert(!is_serving(node) || installed_term[node] < term ||
             has_prefix(logs[node], logs[ACKNOWLEDGED]));
      index = 0;
      is_complete = false
    }
  od
}
