/* What the files of witnesses give an absent replica after cluster recoveries, if the disk of the only
 * live replica is then erased. witness_log.pml covers the logs within one generation.
 *
 * The partition has three terms, each with a witness of its own. A term ends with a change of primary,
 * with a seal and the group's return, or with a recovery. A close record may skip an epoch. A new
 * witness starts at the commit LSN and backfills from the primary. After the last recovery, the absent
 * replica reads each record from any witness that offers it.
 *
 * The properties: it gets no record that a recovery has discarded. Unless a term has ended during a
 * backfill that was needed, it gets every record up to the end of the restart epoch.
 *
 * Each variant removes one rule and must violate a property.
 * variant WATERMARK_IGNORES_WITNESS: the watermark does not wait for the witness's disk.
 * variant TAIL_COUNTS_AS_COMMITTED: the end of a generation archives a witness's uncommitted records.
 * variant READS_PAST_RESTART_EPOCH: an ended generation is read beyond the close of its restart epoch.
 * variant OMITS_LATER_CLOSE: a close record that skips the restart epoch is not read.
 * variant IGNORES_RESUME_EPOCH: the records after a return are read although the seal was restored.
 */

#define TERM_COUNT 3
#define MAX_LSN 3
#define MAX_EPOCH 4

/* A record holds its term and the epoch that it closes, or 0. */
#define make_record(closed_epoch) (8 * (term + 1) + (closed_epoch))
#define closed_epoch_of(record) ((record) % 8)

/* Its file has the records in (base, synced]. */
typedef Witness {
  byte records[MAX_LSN + 1];
  byte base, synced, tail;
  byte restart_epoch; /* Of its generation, plus 1; 0 while that lasts. */
  byte min_restart_epoch
}

Witness witnesses[TERM_COUNT];
byte records[MAX_LSN + 1];
byte commit, tail, term;
byte last_epoch;      /* The highest that any record has closed. */
byte first_epoch = 1; /* The lowest that can become the next watermark. */
byte watermark, watermark_lsn;
byte backfill_lsn; /* The watermark had passed it when the term started. */
bool has_unfinished_backfill;

/* These are 0 between two steps. */
byte lsn, index;

#define current witnesses[term]

#ifdef WATERMARK_IGNORES_WITNESS
#define is_witnessed(close_lsn) true
#else
#define is_witnessed(close_lsn) (current.synced >= (close_lsn))
#endif

inline append_record(closed_epoch) {
  tail++;
  records[tail] = make_record(closed_epoch);
  current.records[tail] = records[tail];
  current.tail = tail
}

inline truncate_log(last_lsn) {
  tail = last_lsn;
  commit = tail;
  for (lsn : 1 .. MAX_LSN) {
    records[lsn] = (lsn <= tail -> records[lsn] : 0)
  }
  lsn = 0
}

inline end_term() {
  has_unfinished_backfill =
    has_unfinished_backfill || (current.base > backfill_lsn && watermark_lsn > backfill_lsn)
}

inline start_term() {
  end_term();
  term++;
  backfill_lsn = watermark_lsn;
  current.base = commit;
  current.synced = commit;
  current.tail = commit
}

inline end_generation() {
  for (index : 0 .. term) {
    if
    :: witnesses[index].restart_epoch == 0 ->
      witnesses[index].restart_epoch = watermark + 1;
#ifdef TAIL_COUNTS_AS_COMMITTED
      witnesses[index].synced = witnesses[index].tail
#endif
    :: else
    fi
  }
  index = 0;
  truncate_log(watermark_lsn);
  first_epoch = last_epoch + 1
}

/* The watermark can be any epoch of which the next close record is the first to close it. */
inline advance_watermark() {
  lsn = watermark_lsn + 1;
  do
  :: lsn <= commit && closed_epoch_of(records[lsn]) == 0 -> lsn++
  :: else -> break
  od;
  if
  :: lsn <= commit && is_witnessed(lsn) && closed_epoch_of(records[lsn]) >= first_epoch ->
    if
    :: watermark = first_epoch
    :: watermark = closed_epoch_of(records[lsn])
    fi;
    first_epoch = closed_epoch_of(records[lsn]) + 1;
    watermark_lsn = lsn
  :: else
  fi;
  lsn = 0
}

byte fetched_lsn, fetched_epoch;

#define next_record(holder) witnesses[holder].records[fetched_lsn + 1]

#ifdef READS_PAST_RESTART_EPOCH
#define is_before_restart(holder) true
#elif defined(OMITS_LATER_CLOSE)
#define is_before_restart(holder) \
  (fetched_epoch + 1 < witnesses[holder].restart_epoch && \
   closed_epoch_of(next_record(holder)) < witnesses[holder].restart_epoch)
#else
#define is_before_restart(holder) (fetched_epoch + 1 < witnesses[holder].restart_epoch)
#endif

/* The records up to `return_lsn` precede the return, and carry no resume epoch. */
byte return_lsn[TERM_COUNT];

#ifdef IGNORES_RESUME_EPOCH
#define has_survived_seal(holder) true
#else
#define has_survived_seal(holder) \
  (fetched_lsn < return_lsn[holder] || \
   witnesses[holder].min_restart_epoch < witnesses[holder].restart_epoch)
#endif

#define offers_record(holder) \
  (witnesses[holder].base <= fetched_lsn && fetched_lsn < witnesses[holder].synced && \
   is_before_restart(holder) && has_survived_seal(holder))

inline fetch_record(holder) {
  assert(fetched_lsn < tail && next_record(holder) == records[fetched_lsn + 1]);
  fetched_lsn++;
  fetched_epoch =
    (closed_epoch_of(records[fetched_lsn]) > 0 -> closed_epoch_of(records[fetched_lsn]) : fetched_epoch)
}

active proctype run_partition() {
  do
  :: d_step { tail < MAX_LSN -> append_record(0) }
  :: d_step { tail < MAX_LSN && last_epoch < MAX_EPOCH -> last_epoch++; append_record(last_epoch) }
  :: d_step {
      tail < MAX_LSN && last_epoch + 2 <= MAX_EPOCH ->
      last_epoch = last_epoch + 2;
      append_record(last_epoch)
    }
  :: d_step { commit < tail -> commit++ }
  :: d_step { current.synced < commit -> current.synced++ }
  :: d_step {
      current.base > backfill_lsn ->
      current.records[current.base] = records[current.base];
      current.base--
    }
  :: atomic { commit > watermark_lsn -> advance_watermark() }
  /* The next primary lacks the uncommitted records. The resume epoch still applies. */
  :: d_step {
      term + 1 < TERM_COUNT ->
      truncate_log(commit);
      start_term();
      current.min_restart_epoch = witnesses[term - 1].min_restart_epoch;
      return_lsn[term] = return_lsn[term - 1]
    }
  /* The watermark passes the seal, and the group returns above it. */
  :: d_step {
      term + 1 < TERM_COUNT && last_epoch < MAX_EPOCH && current.base <= backfill_lsn &&
      current.synced == commit && commit == watermark_lsn ->
      truncate_log(commit);
      last_epoch++;
      watermark = last_epoch;
      first_epoch = last_epoch + 1;
      start_term();
      current.min_restart_epoch = first_epoch;
      return_lsn[term] = commit
    }
  /* A recovery below the resume epoch restores the seal, so the group returns again. */
  :: d_step {
      term + 1 < TERM_COUNT ->
      end_generation();
      start_term();
      current.min_restart_epoch = (witnesses[term - 1].min_restart_epoch > watermark -> first_epoch : 0);
      return_lsn[term] = (current.min_restart_epoch > 0 -> commit : 0)
    }
  :: break
  od;
  atomic {
    end_generation();
    end_term();
    do
    :: offers_record(0) -> fetch_record(0)
    :: offers_record(1) -> fetch_record(1)
    :: offers_record(2) -> fetch_record(2)
    :: else -> break
    od;
    assert(fetched_lsn == watermark_lsn || has_unfinished_backfill)
  }
}
