/*
 * Epoch statuses after a declaration (docs/design/membership.md).
 *
 * One partition has two writes, and its close records. A split leaves the remaining rack with the
 * primary or the backup. The other side is destroyed at the split, or serves and is then declared
 * stopped. If it has the primary, that may crash and lose its uncommitted records. A result may leave as
 * soon as the backup has the record, as with a relay. Epoch 0 means none.
 *
 * variant WITHOUT_UNKNOWN_KEPT_EPOCHS: every kept epoch is durable.
 * variant WITHOUT_UNKNOWN_LATER_EPOCHS: every later epoch is lost.
 * variant WITH_UNCOMMITTED_CLOSE: the last common epoch is the last one that the log closes.
 * variant WITH_TRUSTED_PRIMARY: a backup assumes that the other side has all its records.
 * variant WITH_DISCARDED_RECORDS: the remaining rack drops its uncommitted records.
 */

#define LAST_EPOCH 3

byte epoch = 1, backup_epoch = 1, committed_epoch = 1; /* Entering an epoch closes the previous. */
byte record_epoch[2], result_epoch[2];
bit is_at_backup[2], is_committed[2];
bit has_primary, has_served, has_crashed, has_unconfirmed_writes, is_present, is_unknown;
byte other_epoch, kept_epoch, last_common_epoch, index;

/* The log is in order, and a commit is known to both replicas. */
#define precedes(w, entered) (record_epoch[w] != 0 && record_epoch[w] < entered)
#define WRITE_STEPS(w) \
  :: d_step { record_epoch[w] == 0 -> record_epoch[w] = epoch } \
  :: d_step { record_epoch[w] == backup_epoch && !is_at_backup[w] -> is_at_backup[w] = 1 } \
  :: d_step { record_epoch[w] == committed_epoch && is_at_backup[w] && !is_committed[w] -> \
              is_committed[w] = 1 } \
  :: d_step { is_at_backup[w] && result_epoch[w] == 0 -> result_epoch[w] = record_epoch[w] }
#define reaches_backup(w) (!precedes(w, backup_epoch + 1) || is_at_backup[w])
#define reaches_commit(w) (!precedes(w, committed_epoch + 1) || is_committed[w])
#define remaining_side_has(w) (has_primary -> record_epoch[w] != 0 : is_at_backup[w])
#define other_side_has(w) \
  (has_crashed -> is_committed[w] : (has_primary -> is_at_backup[w] : record_epoch[w] != 0))
#define OTHER_SIDE_STEPS(w) \
  :: d_step { result_epoch[w] == 0 -> \
              result_epoch[w] = (other_side_has(w) -> record_epoch[w] : other_epoch) }

active proctype run_racks() {
  do
  WRITE_STEPS(0) WRITE_STEPS(1)
  :: d_step { epoch < LAST_EPOCH -> epoch++ }
  :: d_step { backup_epoch < epoch && reaches_backup(0) && reaches_backup(1) -> backup_epoch++ }
  :: d_step { committed_epoch < backup_epoch && reaches_commit(0) && reaches_commit(1) ->
              committed_epoch++ }
  :: break
  od;
  if :: has_primary = 1 :: has_crashed = 1 :: skip fi;
  if
  :: skip
  :: has_served = 1;
     other_epoch = (has_crashed -> committed_epoch : (has_primary -> backup_epoch : epoch));
     do
     OTHER_SIDE_STEPS(0) OTHER_SIDE_STEPS(1)
     :: d_step { other_epoch < LAST_EPOCH + 2 -> other_epoch++ }
     :: break
     od
  fi;
  atomic {
    kept_epoch = (has_primary -> epoch : backup_epoch);
#ifdef WITH_UNCOMMITTED_CLOSE
    last_common_epoch = kept_epoch - 1;
#else
    last_common_epoch = committed_epoch - 1;
#endif
    for (index : 0 .. 1) {
      has_unconfirmed_writes =
          has_unconfirmed_writes || (remaining_side_has(index) && !is_committed[index]);
    }
#ifdef WITH_TRUSTED_PRIMARY
    has_unconfirmed_writes = has_unconfirmed_writes && has_primary;
#endif
    for (index : 0 .. 1) {
#ifdef WITH_DISCARDED_RECORDS
      is_present = is_committed[index];
#else
      is_present = remaining_side_has(index);
#endif
      is_unknown = 0;
#ifndef WITHOUT_UNKNOWN_KEPT_EPOCHS
      is_unknown = result_epoch[index] > last_common_epoch && result_epoch[index] <= kept_epoch;
#endif
#ifndef WITHOUT_UNKNOWN_LATER_EPOCHS
      is_unknown = is_unknown || (result_epoch[index] > kept_epoch && has_unconfirmed_writes);
#endif
      assert(has_served || result_epoch[index] == 0 || is_present); /* P1 */
      assert(result_epoch[index] == 0 || is_unknown ||
             is_present == (result_epoch[index] <= kept_epoch)); /* P2 */
    }
  }
}
