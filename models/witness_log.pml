/* The records that witnesses hold for an absent replica, while views replace and release them.
 * promotion.pml covers terms and fencing, so here a view change and a commit are one step each. A log
 * is a range of LSNs, because committed records never differ.
 *
 * The witnesses alternate between two groups: nodes 0 and 1, and nodes 2 and 3. Any of them may
 * restart and be admitted again; each group loses one node at a time, and the next only after the
 * former witnesses are released. A witness learns that a record is committed with the next one. The
 * primary keeps only the record that precedes the suspension.
 *
 * The properties (P1): the witnesses that the view lists can always extend the absent replica's
 * memory to the last committed record. After their backfill they can extend its disk too.
 *
 * Each variant removes one rule and must violate a property.
 * variant STARTS_AT_COMMIT_LSN: later witnesses start after a record that the former ones do not
 *   know to be committed.
 * variant NO_FIRST_BACKFILL: the first witnesses do not backfill from the primary.
 * variant DROPS_FORMER_WITNESSES: a replacement releases the former witnesses at once.
 * variant ONE_BACKFILL_RELEASES: the backfill of one witness releases the former witnesses.
 * variant IGNORES_SILENT_HOLDER: a backfill ends when any holder has no older record.
 * variant GAP_DISCARDS_LOG: a witness that restarts its log after a gap discards the earlier one.
 * variant RESTART_KEEPS_BACKFILL: a witness that restarts its log after a gap does not backfill again.
 */

#define WITNESS_COUNT 4
#define MAX_LSN 5
#define MAX_REPLACEMENT_COUNT 2

#define bit_of(node) (1 << (node))
#define is_in(set, node) (((set) & bit_of(node)) != 0)
#define peer_of(node) ((node) ^ 1)
#define group_of(node) (3 << ((node) & 2))

/* The replica was live for LSN 1, which is not durable. Its disk is empty. */
byte commit_lsn = 1;

byte witnesses = 3;
byte former_witnesses;
byte replacement_count;
/* The nodes that have restarted since the last release. The others have their memory. */
byte restarted;
byte stopped;

/* A log holds the records in (base, tail], and after a gap those in (earlier_base, earlier_tail]. */
byte has_log;
byte base[WITNESS_COUNT];
byte tail[WITNESS_COUNT];
byte earlier_base[WITNESS_COUNT];
byte earlier_tail[WITNESS_COUNT];
byte needs_backfill;
byte exhausted_holders[WITNESS_COUNT];
bool has_term_started;

/* These are 0 between two steps. */
byte node, other, reached_lsn;

#define holders ((witnesses | former_witnesses) & ~stopped)

#ifdef STARTS_AT_COMMIT_LSN
#define start_lsn commit_lsn
#else
#define start_lsn (commit_lsn > 1 -> commit_lsn - 1 : 1)
#endif

#ifdef ONE_BACKFILL_RELEASES
#define is_backfill_complete (witnesses & ~needs_backfill)
#else
#define is_backfill_complete (!(witnesses & needs_backfill))
#endif

#ifdef IGNORES_SILENT_HOLDER
#define has_oldest_record true
#else
#define has_oldest_record \
  (!(holders & ~exhausted_holders[node]) || \
   (is_in(has_log & ~needs_backfill, other) && base[node] <= base[other]))
#endif

#define holds_record(holder, lsn) \
  ((base[holder] < (lsn) && (lsn) <= tail[holder]) || \
   (earlier_base[holder] < (lsn) && (lsn) <= earlier_tail[holder]))

inline end_backfill(holder) {
  needs_backfill = needs_backfill & ~bit_of(holder);
  earlier_base[holder] = 0;
  earlier_tail[holder] = 0;
  exhausted_holders[holder] = 0
}

inline discard_log(holder) {
  end_backfill(holder);
  has_log = has_log & ~bit_of(holder);
  base[holder] = 0;
  tail[holder] = 0
}

inline commit_record() {
  for (other : 0 .. WITNESS_COUNT - 1) {
    if
    :: is_in(witnesses, other) && (!is_in(has_log, other) || tail[other] < commit_lsn) ->
#ifdef RESTART_KEEPS_BACKFILL
      needs_backfill = needs_backfill | (!is_in(has_log, other) -> bit_of(other) : 0);
#elif defined(NO_FIRST_BACKFILL)
      needs_backfill = needs_backfill | (former_witnesses -> bit_of(other) : 0);
#else
      needs_backfill = needs_backfill | bit_of(other);
#endif
#ifndef GAP_DISCARDS_LOG
      earlier_base[other] = (is_in(needs_backfill, other) -> base[other] : 0);
      earlier_tail[other] = (is_in(needs_backfill & has_log, other) -> tail[other] - 1 : 0);
#endif
      has_log = has_log | bit_of(other);
      base[other] = start_lsn;
      exhausted_holders[other] = 0
    :: else
    fi;
    tail[other] = (is_in(witnesses, other) -> commit_lsn + 1 : tail[other])
  }
  commit_lsn++;
  has_term_started = true
}

inline replace_witnesses() {
#ifndef DROPS_FORMER_WITNESSES
  former_witnesses = (former_witnesses | witnesses) & ~stopped;
#endif
  witnesses = group_of(node);
  replacement_count++;
  has_term_started = false;
  for (other : 0 .. WITNESS_COUNT - 1) {
    exhausted_holders[other] = 0
  }
}

/* `node` asks the primary and the holder `other` for the records up to its base. */
inline backfill_log() {
  if
  :: base[node] == 1 || holds_record(other, base[node]) ->
    base[node]--;
    exhausted_holders[node] = 0
  :: else ->
    exhausted_holders[node] = exhausted_holders[node] | bit_of(other);
    if
    :: has_oldest_record -> end_backfill(node)
    :: else
    fi
  fi
}

inline release_former_witnesses() {
  former_witnesses = 0;
  restarted = stopped;
  for (other : 0 .. WITNESS_COUNT - 1) {
    if
    :: !is_in(witnesses, other) -> discard_log(other)
    :: else
    fi
  }
}

#define extends_disk(holder) (is_in(holders, holder) && holds_record(holder, reached_lsn + 1))

inline check_promotion() {
  reached_lsn = (has_term_started && !(witnesses & needs_backfill) -> 0 : 1);
  do
  :: extends_disk(0) || extends_disk(1) || extends_disk(2) || extends_disk(3) -> reached_lsn++
  :: else -> break
  od;
  assert(reached_lsn == commit_lsn)
}

active proctype run_views() {
  do
  :: atomic {
      select(node : 0 .. WITNESS_COUNT - 1);
      select(other : 0 .. WITNESS_COUNT - 1);
      if
      :: commit_lsn < MAX_LSN && !(witnesses & stopped) -> commit_record()
      :: replacement_count < MAX_REPLACEMENT_COUNT && !((witnesses | stopped) & group_of(node)) ->
        replace_witnesses()
      :: is_in(witnesses & needs_backfill, node) && is_in(holders, other) -> backfill_log()
      :: former_witnesses && has_term_started && !(witnesses & stopped) && is_backfill_complete ->
        release_former_witnesses()
      :: !(restarted & group_of(node)) ->
        stopped = stopped | bit_of(node);
        restarted = restarted | bit_of(node);
        discard_log(node)
      :: is_in(stopped & ~witnesses, node) ->
        stopped = stopped & ~bit_of(node);
        former_witnesses = former_witnesses & ~bit_of(node)
      :: else
      fi;
      check_promotion();
      node = 0;
      other = 0;
      reached_lsn = 0
    }
  od
}
