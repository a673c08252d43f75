/* A sequence of views that suspend, resume, fail and promote nodes, with the log of one partition.
 * view_change.pml shows that each view has one successor, so here a view change is one step. Each
 * node installs views late and may skip some, so a deposed primary keeps running.
 *
 * Nodes 0 and 1 replicate the partition, and nodes 2 and 3 form the other group. Any suspicion may
 * be wrong. One node of each group may lose its memory. A log is a set of records: their order, and
 * the choice between two divergent logs, are not modelled. The properties are:
 *   - a primary that confirms a batch held every record that was acknowledged before it sent that
 *     batch (P1, P4 and P5);
 *   - while each group has a listed node with its memory, every ack set has one too, so a quorum
 *     exists and no cluster recovery is needed (P1).
 *
 * Each variant removes one rule and must violate a property.
 * variant MUTUAL_WITNESSES: a group with a suspended node may be a witness (rule 1).
 * variant WITNESS_TRIMS_LOG: witnesses keep only the records above the commit LSN (rule 2).
 * variant EARLY_RELEASE: witnesses are released while a node is suspended (rule 3).
 * variant UNFENCED_FETCH: the promoted node fetches from a witness in an old term (rule 4).
 * variant PROMOTES_RESTARTED_NODE: a later incarnation is promoted (rule 4).
 * variant RELEASE_DURING_PROMOTION: witnesses are released before the term starts (rule 4).
 * variant STALE_READINESS: a learner that was ready in an earlier term is admitted.
 */

#define CLUSTER_SIZE 4
#ifndef MAX_TERM
#define MAX_TERM 4
#endif
#define MAX_RECORD_COUNT 2
#define REPLICAS 3
#define OTHER_GROUP 12

#define bit_of(node) (1 << (node))
#define peer_of(node) ((node) ^ 1)
#define is_in(set, node) (((set) & bit_of(node)) != 0)

/* The latest view. Sets of nodes and of records are bit masks. */
byte term = 1;
byte live = 15;
byte suspended;
bool has_witnesses;
bool is_promoting;

#define ack_set ((live & REPLICAS) | (has_witnesses -> (live & OTHER_GROUP) : 0))
#define other_ack_set ((live & OTHER_GROUP) | ((suspended & OTHER_GROUP) -> (live & REPLICAS) : 0))
#define primary (is_in(live, 0) -> 0 : 1)

/* The nodes. `required` is the ack set and the ready learner, or 0 unless the node is a primary. */
byte intact = 15;
byte installed_term[CLUSTER_SIZE] = 1;
byte records[CLUSTER_SIZE];
byte required[2];
byte confirmed_by[2];
byte trimmed_records[2];
bool must_fetch[2];
bool is_batch_stale[2];

byte record_count;
byte acknowledged;
byte started_term;
byte ready_term;

#ifdef MUTUAL_WITNESSES
#define has_witness_group true
#else
#define has_witness_group (suspended == 0 && !is_promoting)
#endif

#ifdef WITNESS_TRIMS_LOG
#define may_trim true
#else
#define may_trim is_in(required[node], peer_of(node))
#endif

#ifdef UNFENCED_FETCH
#define is_fenced(witness, node) true
#else
#define is_fenced(witness, node) (installed_term[witness] >= installed_term[node])
#endif

#ifdef RELEASE_DURING_PROMOTION
#define has_term_started true
#else
#define has_term_started (started_term == term)
#endif

#ifdef STALE_READINESS
#define is_learner_ready (ready_term != 0)
#else
#define is_learner_ready (ready_term == term)
#endif

inline finish_view() {
  term++;
  has_witnesses = has_witnesses && ((suspended & REPLICAS) || is_promoting)
}

inline change_view() {
  if
  :: is_in(live, node) && is_in(live, peer_of(node)) && has_witness_group ->
    live = live & ~bit_of(node);
    suspended = suspended | bit_of(node);
    has_witnesses = has_witnesses || node < 2
  :: is_in(live | suspended, node) && is_in(live, peer_of(node)) -> /* Fail. */
    live = live & ~bit_of(node);
    suspended = suspended & ~bit_of(node)
  :: is_in(suspended, node) && (node >= 2 || is_learner_ready) -> /* Resume. */
    live = live | bit_of(node);
    suspended = suspended & ~bit_of(node)
  :: is_in(suspended, node) && node < 2 -> /* Promote. */
    live = (live & OTHER_GROUP) | bit_of(node);
    suspended = suspended & OTHER_GROUP;
    is_promoting = true
  :: is_promoting && has_term_started -> is_promoting = false
#ifdef EARLY_RELEASE
  :: has_witnesses && !is_promoting -> has_witnesses = false
#endif
  :: else -> term--
  fi;
  finish_view()
}

inline install_view() {
  installed_term[node] = term;
  if
  :: node < 2 ->
    must_fetch[node] = is_promoting && has_witnesses;
    required[node] = (node == primary -> ack_set : 0);
    confirmed_by[node] = 0
  :: node >= 2 && !has_witnesses -> records[node] = 0
  :: else
  fi
}

#define is_serving(node) (node < 2 && required[node] != 0 && !must_fetch[node])

#define can_send(follower) \
  (is_serving(node) && is_in(intact, follower) && installed_term[follower] == installed_term[node])

inline start_batch() {
  is_batch_stale[node] =
    (confirmed_by[node] == 0 -> (acknowledged & ~records[node]) != 0 : is_batch_stale[node])
}

/* A learner that has acknowledged the whole log is ready, and required until the next term. */
inline send_to_replica(follower) {
  start_batch();
  records[follower] = records[node];
  confirmed_by[node] = confirmed_by[node] | bit_of(follower);
  ready_term = (is_in(required[node], follower) -> ready_term : installed_term[node]);
  required[node] = required[node] | bit_of(follower)
}

inline send_to_witness(witness) {
  start_batch();
  records[witness] = records[node] & ~trimmed_records[node];
  confirmed_by[node] = confirmed_by[node] | bit_of(witness)
}

inline confirm_batch() {
  start_batch();
  assert(!is_batch_stale[node]);
  acknowledged = acknowledged | records[node];
  trimmed_records[node] = (may_trim -> records[node] : trimmed_records[node]);
  started_term = installed_term[node];
  confirmed_by[node] = 0
}

inline fetch_log(witness) {
  node < 2 && must_fetch[node] && is_in(intact & required[node], witness) &&
  is_fenced(witness, node) ->
  records[node] = records[node] | records[witness];
  must_fetch[node] = false
}

inline lose_memory() {
  records[node] = 0;
#ifdef PROMOTES_RESTARTED_NODE
  intact = (is_in(suspended & REPLICAS, node) -> intact : intact & ~bit_of(node))
#else
  intact = intact & ~bit_of(node)
#endif
}

#define survivors (intact & (live | suspended))

inline check_quorum_survives() {
  assert(!(survivors & REPLICAS) || !(survivors & OTHER_GROUP) ||
         ((survivors & ack_set) && (survivors & other_ack_set)))
}

active [CLUSTER_SIZE] proctype run_node() {
  byte node = _pid;
  do
  :: atomic { term < MAX_TERM -> change_view(); check_quorum_survives() }
  :: atomic {
      is_in(intact, node) ->
      if
      :: installed_term[node] < term -> install_view()
      :: is_serving(node) && record_count < MAX_RECORD_COUNT ->
        records[node] = records[node] | bit_of(record_count);
        record_count++;
        confirmed_by[node] = 0
      :: can_send(peer_of(node)) -> send_to_replica(peer_of(node))
      :: can_send(2) && is_in(required[node], 2) -> send_to_witness(2)
      :: can_send(3) && is_in(required[node], 3) -> send_to_witness(3)
      :: is_serving(node) && (confirmed_by[node] | bit_of(node)) == required[node] ->
        confirm_batch()
      :: fetch_log(2)
      :: fetch_log(3)
      :: is_in(intact, peer_of(node)) -> lose_memory(); check_quorum_survives()
      :: else
      fi
    }
  od
}
