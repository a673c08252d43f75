/* A group that goes offline and returns while another group serves, with a power loss in any state.
 *
 * Partition G is in that group. Partition W is in the other group, and witnesses and holds G's log.
 * One transaction has its home in either partition and a prepare in the other. The view models
 * cover Paxos and terms, so a view change is one step here. W's primary, G's former primary and a
 * deposed leader may all act on an earlier view.
 *
 * The properties: the transaction commits in both partitions or in neither (P3); the return keeps
 * every acknowledged commit (P1); and a cluster recovery finds every commit up to its restart epoch
 * and no later one (P2).
 *
 * Each variant removes one rule and must violate a property.
 * variant WITNESS_KEEPS_ACKNOWLEDGING: the former primary commits while the group is being sealed.
 * variant SEAL_BELOW_LOG_EPOCH: the holder does not advance to the epoch of the sealed log.
 * variant CLOSE_WITHOUT_DECISIONS: a close record does not repeat the undelivered decisions.
 * variant ABORTS_BEFORE_SEAL: a participant aborts a prepare while its home is being sealed.
 * variant SEAL_ANSWERS_LATER_TERMS: the seal also answers for attempts of the returned group.
 * variant WATERMARK_BELOW_SEAL: the watermark leaves out the group before it reaches the seal.
 * variant WATERMARK_DURING_RETURN: the watermark advances while the resume epoch is being chosen.
 * variant RETURN_WITHOUT_NEW_TERM: a deposed leader still receives reports after the return began.
 * variant RESUMES_AT_SEAL_EPOCH: the group resumes in the epoch of its seal.
 * variant KEEPS_RECORDS_AFTER_SEAL: the returning replica keeps records that the seal lacks.
 * variant ACKNOWLEDGES_DURING_RETURN: a participant acknowledges before its return is durable.
 * variant RECOVERY_USES_EARLY_SEAL: a recovery below the seal's epoch keeps the group offline.
 * variant RECOVERY_IGNORES_RETURN: a recovery from the resume epoch on keeps the group offline.
 * variant DROPS_SEAL_EARLY: the seal is dropped before the resume epoch is durable.
 */

#define MAX_EPOCH 4
#define G 0
#define W 1
#define participant (1 - home)
#define max(left, right) ((left) > (right) -> (left) : (right))

#define ONLINE 0
#define SEALING 1
#define SEALED 2
#define RETURNING 3
#define RESUMED 4
#define RETURNED 5

/* Where a record of G is. Every record of W is COMMITTED. */
#define ABSENT 0
#define COMMITTED 1
#define AFTER_SEAL 2 /* The former primary logged it after the holder read the witness's log. */
#define AFTER_RETURN 3

byte state = ONLINE;
byte view_of_w = ONLINE; /* The state in the view of W's primary. */
byte epoch[2] = 1;
byte closed[2];
byte watermark;
bool is_copied;        /* The holder has logged the sealed log. */
byte seal_epoch, resume_epoch;
bool seal_has_decision;
byte old_term_closed;  /* What W has closed in the terms that a deposed leader knows. */

/* The transaction. */
bit home;
byte prepare, vote_epoch;
byte decision, commit_epoch;
bool is_acknowledged;
byte resolve;
bool is_resolved_as_commit;
byte forget, forget_epoch;
bool is_later_attempt;      /* It began after the return. */
byte closed_at_decision;    /* G's closed epoch at the decision. */

/* These are 0 between two steps. */
byte partition, candidate;
bool stays_offline, is_home_committed, is_participant_committed;

#ifdef WITNESS_KEEPS_ACKNOWLEDGING
#define can_former_primary_commit true
#else
#define can_former_primary_commit false
#endif

#define is_offline (state >= SEALING && state <= RETURNING)
#define can_commit(partition) \
  (partition == W || !is_offline || (can_former_primary_commit && state == SEALING))
#define is_in_sealed_log (state == ONLINE || (state == SEALING && can_commit(G) && !is_copied))
#define next_location(partition) \
  (partition == W || is_in_sealed_log -> COMMITTED : (is_offline -> AFTER_SEAL : AFTER_RETURN))
#define closable(partition) \
  ((partition == participant && prepare && !resolve -> vote_epoch : epoch[partition]) - 1)

#ifdef ABORTS_BEFORE_SEAL
#define knows_seal (view_of_w >= SEALING && view_of_w <= RETURNING)
#else
#define knows_seal (view_of_w == SEALED || view_of_w == RETURNING)
#endif

#ifdef SEAL_ANSWERS_LATER_TERMS
#define is_answered_by_seal knows_seal
#else
#define is_answered_by_seal (knows_seal && !is_later_attempt)
#endif

#ifdef ACKNOWLEDGES_DURING_RETURN
#define may_acknowledge true
#else
#define may_acknowledge (participant == W || state != RESUMED)
#endif

inline resolve_prepare(is_commit) {
  is_resolved_as_commit = is_commit;
  epoch[participant] =
    (is_commit -> max(epoch[participant], commit_epoch) : epoch[participant]);
  resolve = next_location(participant)
}

inline run_transaction_step() {
  if
  :: !prepare && can_commit(participant) && can_commit(home) ->
    prepare = next_location(participant);
    vote_epoch = epoch[participant];
    is_later_attempt = state >= RESUMED
  /* The former primary of G can log a decision at any time, but cannot release it. */
  :: prepare && !decision && (home == W || is_later_attempt || state < RESUMED) ->
    epoch[home] = max(epoch[home], vote_epoch);
    decision = next_location(home);
    commit_epoch = epoch[home];
    is_acknowledged = can_commit(home);
    closed_at_decision = closed[G]
  /* The home answers: with its decision, or with an abort if the attempt no longer runs. */
  :: prepare && !resolve && can_commit(G) &&
     (decision || (home == G && state >= RESUMED && !is_later_attempt)) ->
    resolve_prepare(decision && !forget)
  :: home == G && prepare && !resolve && is_answered_by_seal -> resolve_prepare(seal_has_decision)
  :: resolve && decision && !forget && can_commit(G) && may_acknowledge ->
    forget = next_location(home);
    forget_epoch = epoch[home]
  fi
}

/* The sealed log starts at the close record of the watermark. */
inline copy_log() {
  is_copied = true;
#ifndef SEAL_BELOW_LOG_EPOCH
  epoch[W] = max(epoch[W], epoch[G]);
#endif
  seal_epoch = epoch[W];
  seal_has_decision = decision == COMMITTED && !forget;
#ifdef CLOSE_WITHOUT_DECISIONS
  seal_has_decision = seal_has_decision && closed_at_decision >= watermark
#endif
}

inline resume_group() {
  state = RESUMED;
#ifdef RESUMES_AT_SEAL_EPOCH
  resume_epoch = seal_epoch;
#endif
  epoch[G] = max(epoch[G], resume_epoch);
#ifndef KEEPS_RECORDS_AFTER_SEAL
  decision = (decision == AFTER_SEAL -> ABSENT : decision);
#endif
  assert(!is_acknowledged || decision)
}

inline change_view() {
  if
  :: state == ONLINE -> state = SEALING
  :: state == SEALING && !is_copied -> copy_log()
  :: state == SEALING && is_copied -> state = SEALED
  /* The resume epoch comes from the partition of W's group that is furthest ahead. */
  :: state == SEALED ->
    state = RETURNING;
    select(resume_epoch : epoch[W] .. MAX_EPOCH)
  :: state == RETURNING -> resume_group()
#ifdef DROPS_SEAL_EARLY
  :: state == RESUMED -> state = RETURNED
#else
  :: state == RESUMED && watermark >= resume_epoch -> state = RETURNED
#endif
  :: view_of_w != state -> view_of_w = state
  fi
}

inline close_epoch() {
  if
  :: can_commit(partition) && !(partition == G && is_offline) &&
     closable(partition) > closed[partition] && (partition == W || closable(G) >= resume_epoch) ->
    closed[partition] = closable(partition);
#ifdef RETURN_WITHOUT_NEW_TERM
    old_term_closed = closed[W]
#else
    old_term_closed = (state < RETURNING -> closed[W] : old_term_closed)
#endif
  fi
}

#ifdef WATERMARK_BELOW_SEAL
#define may_leave_out_group(value) true
#else
#define may_leave_out_group(value) (value >= seal_epoch)
#endif

inline advance_watermark() {
  select(candidate : 1 .. MAX_EPOCH - 1);
  if
  :: candidate > watermark && candidate <= closed[W] && candidate <= closed[G] ->
    watermark = candidate
  /* The leader of the sealed view, which may be deposed. */
  :: candidate > watermark && state >= SEALED && candidate <= old_term_closed &&
     may_leave_out_group(candidate) -> watermark = candidate
#ifdef WATERMARK_DURING_RETURN
  :: candidate > watermark && state == RETURNING && candidate <= closed[W] &&
     may_leave_out_group(candidate) -> watermark = candidate
#endif
  fi
}

/* An offline group keeps exactly its sealed log. Other logs keep the epochs up to the watermark. */
#define survives(partition, location, record_epoch) \
  (location != ABSENT && (partition == G && stays_offline -> location == COMMITTED : \
                          location != AFTER_SEAL && record_epoch <= watermark))
/* A restore replays the resolve record of each prepare of a surviving epoch. */
#define resolve_survives \
  (participant == G && stays_offline -> resolve == COMMITTED : resolve != ABSENT)

inline check_recovered_transaction() {
  is_home_committed = survives(home, decision, commit_epoch);
  assert(!is_acknowledged || is_home_committed == (commit_epoch <= watermark));
  is_participant_committed =
    survives(participant, prepare, vote_epoch) &&
    (resolve_survives -> is_resolved_as_commit && commit_epoch <= watermark :
                             is_home_committed && !survives(home, forget, forget_epoch));
  assert(is_home_committed == is_participant_committed)
}

inline check_recovery() {
  stays_offline = state >= SEALED && state <= RESUMED;
#ifndef RECOVERY_USES_EARLY_SEAL
  stays_offline = stays_offline && watermark >= seal_epoch;
#endif
#ifndef RECOVERY_IGNORES_RETURN
  stays_offline = stays_offline && (state < RESUMED || watermark < resume_epoch);
#endif
  /* The holder's record survives, or else a disk of the group restores the restart epoch. */
  assert((stays_offline -> seal_epoch <= watermark : closed[G] >= watermark));
  check_recovered_transaction()
}

active proctype run_cluster() {
  select(home : G .. W);
  do
  :: atomic {
      select(partition : 0 .. 1);
      if
      :: epoch[partition] < MAX_EPOCH && (partition == W || !is_offline) -> epoch[partition]++
      :: run_transaction_step()
      :: close_epoch()
      :: change_view()
      :: advance_watermark()
      :: check_recovery()
      fi;
      /* No participant contradicts an acknowledged commit, or the log of a serving home. */
      assert(!resolve || is_resolved_as_commit ||
             !(is_acknowledged || (decision && state >= RESUMED)));
      partition = 0;
      candidate = 0;
      stays_offline = false;
      is_home_committed = false;
      is_participant_committed = false
    }
  od
}
